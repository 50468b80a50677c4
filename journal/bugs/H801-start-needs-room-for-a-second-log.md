# H801: a start needs room for a copy of its log

**Status:** open

**Found by** a model that tested the fixes for 0.7.1 on the real programs.

**How it showed.** A volume had room for 1.5 times `checkpoint_bytes`. After a crash with a long log, each start exited with 3 for want of space. 0.7.0 started.

**Cause.** Since [L453](L453-late-reader-numbers-other-records.md), a claimant writes all that it has read into its own log. It cannot write a checkpoint instead, because the Receiver may not be called until the ledger has proved to be the latest ([L451](L451-refused-start-rolls-the-receiver-back.md)).

**Fix.** None yet. Those two lost data, so their fixes stay.

**Test.** `durable.Durable.StartsWithNoRoomForACopyOfItsLog` is marked.

**Tried.** On paper only. To rename the old log would let its last writer's late batch in again. A new log that names the old one and the length that was read is left to try. It changes the stored format.
