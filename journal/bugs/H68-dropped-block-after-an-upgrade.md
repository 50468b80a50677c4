# H68: after an upgrade, a block that the MAC has dropped is never given up in a busy cell

**Status:** mended

**Found by** a model that tested on real processes, with time stretched 10 times. Another found it as H74.

**How it showed.** A MAC dropped an open block across an upgrade from 0.5.0. Its UE was still stuck after 2 s.

**Cause.** The fix of [L84](L84-crowded-out-after-a-restart.md) took a block of unknown size for the whole carrier, so any retransmission seemed to crowd it out. A UE's widest size also outlived the block that had it.

**Fix.** A new life takes each block's size from its kept samples. One that was never sent counts as wide as its UE's widest open block, which each sweep now renews. If an earlier release planned it, it seems to fit anywhere, as in 0.5.0.

**Test.** `fapi.DroppedAtARestart.*`.

**Cost.** L84 remains at an upgrade for a block that was never sent. Such a block, dropped at a restart while a wider one was open, waits until there is room for that width.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
