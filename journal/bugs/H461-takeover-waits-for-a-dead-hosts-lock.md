# H461: on MooseFS, a takeover waits for the dead host's lock

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The host died in the middle of a write. Its sites had no upper node for two minutes, and nothing said why. No block was lost.

**Cause.** The successor must read the log, and MooseFS keeps the chunk that was being written locked. That chunk has synced records, whose other copies have been freed.

**Fix.** A shared log has a twin, `N.twin`. Each batch is written and synced in the log, and only then in the twin, so a dead host was writing at most one of them. If the log does not answer within 0.2 s, the successor reads the twin, and begins a whole log of its own from it. A log that has no twin, as those of 0.7.0, opens as before.

If both hang, the node logs what it waits for after 0.5 s, and `RanpoolSitesCannotMove` fires.

**Test.** `faults.takeover_does_not_wait_for_a_locked_log` and `durable.Durable.ATakeoverNeedsOnlyOneOfALogAndItsTwin`, in which a file lease stands in for the lock. `faults.takeover_that_waits_for_a_locked_log_says_so` has the log line and the page.

On MooseFS 3.0.117, in time stretched 20 times, the longest of six such takeovers then took 0.8 s of wall time.

**Cost.** Shared storage gets twice the bytes and twice the syncs, one after the other, and needs twice the room. So servers hold each block longer. A log that is not shared has no twin.

**Rejected on paper.** Going on without the log would lose its records. A file for each batch, renamed once it is synced, costs as many syncs, and makes and removes hundreds of files a second for each site.
