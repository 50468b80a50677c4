# H801: a start needs room for a copy of its log

**Status:** mended

**Found by** a model that tested the fixes for 0.7.1 on the real programs.

**How it showed.** A volume had room for 1.5 times `checkpoint_bytes`. After a crash with a long log, each start exited with 3 for want of space. 0.7.0 started.

**Cause.** Since [L453](L453-late-reader-numbers-other-records.md), a claimant writes all that it has read into its own log. It cannot write a checkpoint instead, because the Receiver may not be called until the ledger has proved to be the latest ([L451](L451-refused-start-rolls-the-receiver-back.md)).

**Fix.** A claimant's log begins as a *sequel*. Its first frame names the log that was read, how many of its bytes count, and their digest. So a batch that lands later is found by nobody. The first checkpoint takes the place of both files. A sequel's successor copies its few notes and names the same base, so there are never more than two. A claimant first removes all unfinished checkpoints, so that no earlier one can replace the base.

**Test.** `durable.Durable.StartsWithNoRoomForACopyOfItsLog`. `FindsNoBatchThatLandedAfterAnEarlierStartHadRead` and `RefusesALogThatGoesOnFromOneThatIsGoneOrOlder` guard the new form.

**Cost.** After a refused start the folder has two logs, which belong together. 0.7.0 cannot open a sequel.

**Tried.** On paper only. To rename the old log would let its last writer's late batch in again.
