# L56: a restored record of the map gives up blocks that running spares hold

**Status:** mended

**Found by** a model, on real processes.

**How it showed.** An application was restored from before two spares joined, while the store was away or restored too. All 60 blocks that the spares held were lost, some in no gap.

**Cause.** The record had the spares out from the start, so the proof did not wait for them. It took the saved map never to go back.

**Fix.** Each server's answer names the latest version that it has heard of. While that is above the upper node's, no server counts as drained or removed.

**Test.** `faults.application_is_restored_from_before_two_spares_joined`.

**Cost.** Four bytes in each answer. Orphans that need such servers wait until the upper node has the map. [L70](L70-servers-forget-the-maps-version.md) makes the version outlast a power cut.
