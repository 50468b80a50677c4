# O26: SIGTERM waits for a lineage sync on a hung disk

**Status:** open

**Found by** a model that retested [lineages](../lineages.md) on real processes.

**How it showed.** A site restarted while each sync on a server's disk took 10 s of wall time. That server then took 20 s to stop. No node may wait over 0.25 s of air time (P80).

**Cause.** A stop joins the thread that saves `DIR/lineage` (`LineageFiles::keep_saving`), with no limit. A save syncs the file and then its folder.

**Fix.** None. Kill a node that does not stop.

**Test.** `faults.server_stops_while_its_lineage_does_not_sync`, marked as open.

**Tried.** Nothing yet. The wait for `NODE.progress` has a limit of 0.1 s ([L53](L53-backup-reuses-numbers.md)), and this one could have the same.
