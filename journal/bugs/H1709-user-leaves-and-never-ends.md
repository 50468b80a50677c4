# H1709: a user that has left is never ended

**Status:** mended

**Found by** the search, at seed 173500838 of `--kinds faults,disasters,stale`.

**How it showed.** In simulation with shared storage, two servers are cut off and removed by force. A site is cut off from its upper node, and reboots as that node crashes. A user that has left then gets no end. 293dc20d fails in the same way.

**Cause.** The simulator ended the play too early. The user is an orphan from 0.219 s. At 0.714 s the restarted upper node takes its sites back. `Simulator::drained` trusted the `orphaned_users` gauges, and no node counts a site's orphans while that site moves.

**Fix.** A play goes on while the upper nodes hold fewer sites than there are, and ends only after two looks in a row. One look was tried first and failed, since a node that loses a site corrects `sites_held` only at its next tick.

The user now has an unsettled end at 2.229 s. Why that takes 2 s was not traced. `has_ended` in the live launcher reads the same gauge, and is unchanged. By reading, a live run that ends during such a move could also report a stuck user that is none. That was never seen.

**Test.** `search.Search.AUserThatHasLeftIsEndedAfterCutsRebootsAndRemovals`.

**Cost.** A simulated play in which no upper node can take some site lasts up to 2 s longer.
