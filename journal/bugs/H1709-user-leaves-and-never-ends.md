# H1709: a user that has left is never ended

**Status:** open

**Found by** the search, at seed 173500838 of `--kinds faults,disasters,stale`.

**How it showed.** In simulation with shared storage, two servers are cut off and removed by force. A site is cut off from its upper node, and reboots as that node crashes. A user that has left then gets no end. 293dc20d fails in the same way.

**Cause.** Most likely the simulator ends the play too early. The user is an orphan from 0.219 s. At 0.714 s the restarted upper node takes its sites back, and the play ends before it has read this site's ledger. By reading, `Simulator::drained` trusts the `orphaned_users` gauges, and no node counts a site's orphans while that site moves. `has_ended` in the live launcher reads the same gauge.

The schedule was also simulated for 2.5 s, without its last surge. The user became an orphan at the same moment, the restarted node took it up at 0.715 s, and it had an unsettled end at 2.229 s. Why that took 2 s was not traced. The removed servers' leases of 0.9 s may explain part of it.

**Fix.** None has been tried. A play should not count as drained while a site is between upper nodes.

**Test.** `search.Search.AUserThatHasLeftIsEndedAfterCutsRebootsAndRemovals` is marked.
