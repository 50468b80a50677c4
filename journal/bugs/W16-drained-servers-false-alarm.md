# W16: two drained and stopped servers give a false loss alarm

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** A site's users waited for them, and then got gaps of unknown length.

**Cause.** Views left drained servers out, but the proof excused only removed ones.

**Fix.** The upper node saves since when its maps have had a server drained. One that has been since the last view that the site closed is irrelevant.

**Test.** `custody.Views.AServerThatWasDrainedLongAgoIsNeitherAwaitedNorHarmed`.

**Cost.** None.
