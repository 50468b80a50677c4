# H1200: under TDD, a dropped block holds up its user for half a second

**Status:** mended

**Found by** a model that [recorded real processes](../audit.md#the-check-of-070), in 3 of 200 runs. Those runs were not repeated.

**How it showed.** A MAC dropped blocks without calling `give_up`, and no ACK came for about 0.5 s.

**Cause.** The site waited for 200 uplink slots, and one slot in five is one.

**Fix.** All of the carrier's slots count, so it waits 100 ms at 30 kHz.

**Test.** `fapi.OwnMac.OnlyUplinkSlotsTakeAPduButAllOfItsCarriersCountAgainstABlock`, which replaces the test of the old rule.

**Cost.** Under `DDDSU` a MAC has 40 chances to resend a block, for 200, unless it claims the block with `will_resend`.

**Later.** A model that checked the test found that the sweep still came only every 16 uplink slots, so that a block could wait for 275. It is now scaled like the patience.
