# H7002: a large downlink slot is dropped when there is no memory for a send job

**Status:** mended

**Found by** a model's reading.

**How it showed.** The slot went blank, and the standby did not cover it, since it was told that the datagrams had left.

**Cause.** The pacer had taken the datagrams off their train before it asked for the job.

**Fix.** The shard then sends them itself, as it does for a small slot, which needs no memory.

**Test.** `server.Pacer.ALargeSlotLeavesWholeThoughThereIsNoMemoryForASendJob`. Without the fix, none of its 80 datagrams has left when the standby is told.
