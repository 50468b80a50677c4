# H93: an open block that is wider than its narrowed carrier stops its user

**Status:** mended in 0.7.0

**Found by** a model, which played the trigger of [L118](L118-narrowed-carrier-strands-blocks.md) on real processes.

**How it showed.** A site was stopped with blocks open, and started with 24 PRBs in place of 106. It never drained.

**Cause.** The rig's MAC waited for room that could never come. By reading, `FapiMac` did too: it took the block for one that other retransmissions crowd out.

**Fix.** The rig's MAC gives such a block up. `FapiMac` counts it as no wider than its carrier, so it is given up after the usual patience.

**Test.** `fapi.DroppedAtARestart.IsGivenUpIfItsCarrierIsNowTooNarrowForIt` and `cell.Crash.BlocksThatANarrowedCarrierCannotTakeAreGivenUp`.

**Cost.** None.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
