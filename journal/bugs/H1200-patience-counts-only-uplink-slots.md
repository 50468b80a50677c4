# H1200: under TDD, a dropped block holds up its user for half a second

**Status:** open

**Found by** a model that [recorded real processes](../audit.md#the-check-of-070), in 3 of 200 runs. Those runs were not repeated.

**How it showed.** A MAC dropped blocks without calling `give_up`, and no ACK came for about 0.5 s.

**Cause.** The site waits for 200 uplink slots, and one slot in five is one.

**Tried.** All of the carrier's slots counted, which gave 100 ms. That left a MAC 40 chances to resend under `DDDSU`, and caused one case of [W1310](W1310-site-gives-up-blocks-that-its-mac-resends.md). It was undone.

**Why no fix exists.** 0.7.0 lets a MAC resend in the 199th uplink slot without a word. Until then, it makes the same calls as one that has dropped the block. A MAC that calls `give_up` does not wait.

**Test.** `fapi.OwnMac.ADroppedBlockHoldsUpItsUserNoLongerUnderTdd` is marked.

**A second model's verdict: the proof holds.** 0.7.0's `fapi.h` counts the patience in uplink slots, and the two MACs make the same calls until it ends. So the marked test cannot pass while that promise stands.

**It can take far longer in a busy cell.** A model that tested 0.7.1 had two overloaded runs under FDD, in which acknowledged blocks still waited after 4 to 5 s, when the runs ended. The count of 200 starts again whenever other users' retransmissions leave the dropped block no room, as `fapi.h` promises. In both runs, a few blocks of 200 PRBs or more, of 270, were refused or missed and sent again hundreds of times. In the four cells with such waits, retransmissions took over half of the carrier in 1,359 to 6,017 slots. Not every waiting block was traced.

So the wait has no bound while the cell stays that full. The same proof holds: a MAC that has no room for a block makes the same calls as one that has dropped it. `fapi.OwnMac.ABlockIsNotGivenUpWhileAnotherUesRetransmissionsLeaveItNoRoom` shows the wait.
