# H461: on MooseFS, a takeover waits for the dead host's lock

**Status:** open

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The host died in the middle of a write. Its sites had no upper node for two minutes, and nothing said why. No block was lost.

**Cause.** The successor must read the log, and MooseFS keeps the chunk that was being written locked. That chunk has synced records, whose other copies have been freed.

**Fix.** Only the silence is mended. After 0.5 s the node logs what it waits for, and `RanpoolSitesCannotMove` fires.

**Test.** `faults.takeover_does_not_wait_for_a_locked_log` is marked, and a file lease stands in for the lock. `faults.takeover_that_waits_for_a_locked_log_says_so` has the log line and the page.

**Tried.** On paper only. Going on without the log would lose its records. A file for each batch, renamed once it is synced, would never be read under a lock. But it doubles the syncs, and makes and removes hundreds of files a second for each site.

So a fix is possible, and only its cost speaks against it. Writing each batch to two files in turn might also do, at the same cost in syncs. Neither was built.
