# H1709: a user that has left is never ended

**Status:** open

**Found by** the search, at seed 173500838 of `--kinds faults,disasters,stale`.

**How it showed.** In simulation with shared storage, two servers are cut off and removed by force. A site is cut off from its upper node, and reboots as that node crashes. A user that has left then gets no end. 293dc20d fails in the same way.

**Cause.** Not traced, for lack of time.

**Fix.** None.

**Test.** `search.Search.AUserThatHasLeftIsEndedAfterCutsRebootsAndRemovals` is marked.
