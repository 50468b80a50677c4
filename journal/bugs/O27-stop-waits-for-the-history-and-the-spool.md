# O27: SIGTERM waits for syncs of the history, the facts and the spool

**Status:** mended

**Found by** a model that looked for [O26](O26-stop-waits-for-a-lineage-sync.md)'s mistake elsewhere, on real processes with time stretched 10 times.

**How it showed.** With syncs of 5 s, a server took 18.5 s to stop if they were the history's, 9.2 s for the facts and 3.6 s for the spool. On a healthy disk it took 2.6 s, which is its wait for the traffic to end. One play each.

**Cause.** A stop wrote the last of the history and the facts, and waited for the spool's write in flight, with no limit.

**Fix.** The history and the facts are synced on a thread that has only the file, and so can be left behind. After 0.1 s a stop still writes all, but syncs no more, so `check` lacks nothing unless the power then fails.
The spool's sync stays on its own thread, since its bound has no time for another. A write that lacks only its sync is left to that thread after 0.1 s, which is as a crash.

**Test.** `faults.server_stops_while_its_history_does_not_sync`, `server_stops_while_no_file_syncs_and_its_spool_is_written` and `history_is_whole_after_a_stop_that_left_its_syncs`.

**Cost.** Two more sleeping threads. A stop still waits for a disk that takes no write, and the kernel ends no process while one of its threads is in a call that it cannot interrupt.

**Tried.** On paper: leaving the whole threads behind, as for O26. They use the node's state and buffers, which a run call of the library must give back.
A new thread for each save of the facts. `service.py` then failed in its 20 minutes, when a server's address space grew by one thread's stack.
