# H1200: under TDD, a dropped block holds up its user for half a second

**Status:** mended

**Found by** a model that [recorded real processes](../audit.md#the-check-of-070), in 3 of 200 runs.

**How it showed.** A MAC dropped blocks without calling `give_up`, and no ACK came for about 0.5 s. In two overloaded runs under FDD, acknowledged blocks still waited after 4 to 5 s.

**Cause.** The site waited for 200 uplink slots before it asked the MAC, and one slot in five is one. The count began again whenever other users' retransmissions left the block no room, so a full cell had no bound.

**Tried.** All of the carrier's slots counted, which gave 100 ms. That caused a case of [W1310](W1310-site-gives-up-blocks-that-its-mac-resends.md), and was undone.

**Fix.** Every MAC answers `will_resend`, so [the site can ask early](../asking-the-mac.md). It does after 16 to 32 uplink slots, which is at most 80 ms under `DDDSU`, whatever else the cell does.

**Test.** `fapi.OwnMac.ADroppedBlockHoldsUpItsUserNoLongerUnderTdd` and `fapi.While/LeftOut.IsSoonGivenUpIfItsMacHasDroppedIt`.
