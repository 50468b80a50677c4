# O26: SIGTERM waits for a lineage sync on a hung disk

**Status:** mended

**Found by** a model that retested [lineages](../lineages.md) on real processes.

**How it showed.** A site restarted while each sync on a server's disk took 10 s of wall time. That server then took 20 s to stop. No node may wait over 0.25 s of air time (P80).

**Cause.** A stop joined the thread that saves `DIR/lineage`, with no limit. A save syncs the file and then its folder.

**Fix.** A stop waits 0.1 s for it, as for `NODE.progress`, and both use `start_saver`. Nothing rests on a lineage before it is saved, so that is no worse than a crash. In a program on the library, the next run call's saver begins only once the one that was left behind has ended, so an older text never comes last.

**Test.** `faults.server_stops_while_its_lineage_does_not_sync`.

**Cost.** One more sleeping thread. A disk that begins to refuse at the very stop is not logged.
