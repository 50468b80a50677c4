# L25: with a large radio.kept_mb a site runs out of memory, and recovery deadlocks

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`large_kept_mb_deadlock`).

**How it showed.** With `kept_mb: 1024`, deliveries stopped with 261,843 acknowledged blocks undelivered. They now go on.

**Cause.** The index of kept blocks, and the record being sent, came from the slot path's arena of 32 MB a carrier.

**Fix.** The arena has room for the largest index beside those 32 MB. The one record that is being sent is on the heap.

**Test.** `custody.LargeMemory.AnIndexOfManyBlocksLeavesRoomForNewOnesAndForRecovery`.

**Cost.** An index entry is about 300 bytes, against 128. Only those in use are resident.
