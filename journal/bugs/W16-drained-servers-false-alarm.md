# W16: two drained and stopped servers give a false loss alarm

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** A site's users waited for them, and then got gaps of unknown length.

**Cause.** Views left drained servers out, but the proof excused only removed ones.

**Fix.** The upper node saves since when its maps have had a server drained. One that has been since the last view that the site closed is irrelevant.

**Test.** `custody.Rolls.AServerThatWasDrainedLongAgoIsNeitherAwaitedNorHarmed`.

**Cost.** None.

**Tried.** That alone tripped the wire with nothing lost in 1 of 3,000 schedules: two servers that were called back beyond a split took their rejected ACKs for good ones. A server is now sure of an ACK only with the very map of the site's view. That schedule is `tests/search/fixed/called-back-beyond-a-split.yaml`, and 5,000 `stale` schedules from seed 972000000 then held.
