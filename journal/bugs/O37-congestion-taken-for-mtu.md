# O37: congestion is logged as a low MTU

**Status:** mended in 0.7.0

**Found by** a model that throttled a site's port, with time stretched.

**How it showed.** The log blamed "an MTU below fronthaul.mtu", and `RanpoolNetworkFault` paged for it.

**Cause.** A queue that is nearly full has room for a small probe and none for a full one, which was the whole test for a low MTU.

**Fix.** The full probe is followed by as many bytes in parts of 1 kB. A queue that had no room for the one drops some of the others, and a low MTU drops none. Only a round with all its parts counts against the MTU or against multicast. Four others in a row are logged as congestion or loss.

**Test.** `ops.Watching.AFullQueueIsNotTakenForALowMtuOrForLostMulticast`. On a bridge whose port to a site was throttled to 3.7 Mbit/s and flooded, all five nodes of 0.6.0 blamed the MTU, and all five now name congestion (time stretched 30 times, one run each).

**Cost.** A round has twice the bytes, so a large pool probes half as often. A low MTU is found later on a path that also loses packets.
