# W22: one block that never passes makes a rolling restart give false gaps

**Status:** mended

**Found by** a model, on real processes.

**How it showed.** One UE could not be heard, or the application's sync lagged. The servers were restarted one at a time, and later the site rebooted. Every user got a gap of unknown length, with nothing lost.

**Cause.** A site closes a view only once all that it had acknowledged is safe, and the servers closed one only while the site was silent. So every server that had restarted counted as harmed, however long ago.

**Fix.** The servers also close a view that a running site has not closed within 20 ms. A block that is in one domain is asked about again, since it may be on its way.

**Test.** `faults.servers_restart_in_turn_while_the_site_cannot_close_a_view`.

**Cost.** A few rounds of questions for each such site after each restart.
