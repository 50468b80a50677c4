# O27: SIGTERM waits for syncs of the history, the facts and the spool

**Status:** open

**Found by** a model that looked for [O26](O26-stop-waits-for-a-lineage-sync.md)'s mistake elsewhere, on real processes with time stretched 10 times.

**How it showed.** With syncs of 5 s, a server took 18.5 s to stop if they were the history's, 9.2 s for the facts and 3.6 s for the spool. On a healthy disk it took 2.6 s, which is its wait for the traffic to end. One play each.

**Cause.** A stop writes the last of the history and the facts, and waits for the spool's write in flight, with no limit.

**Fix.** None. Kill a node that does not stop: that is an ordinary crash.

**Test.** `faults.server_stops_while_its_history_does_not_sync`, marked as open.

**Tried.** On paper: O26's limit. These threads use the node's state and buffers, which a run call of the library must give back, so they cannot be left behind. And a limit of 0.1 s would cost `check` the end of a history on any slow disk.
