# W8502: one crash loses soft state just after a site's pair has changed

**Status:** mended

**Found by** a model that compared 0.8.0 with 0.7.1, as 21 of 2,405 soft buffers lost in live takeovers. Another traced it and wrote the fix, and the table is that model's.

**Causes.** A server that joins a pair asked only its partner for a block's earlier transmissions. If that partner died, nobody asked the server that had made way, which still had them. Secondly, a new member never got the progress of a block that is decoded in parts, and yet was offered that block.

**Fix.** A plan with a retransmission names the former member, which is asked too. Progress goes to each new partner, and the block is not offered in the slot in which it goes.

| Soft buffers lost | 0.8.0 | With both fixes |
| --- | --- | --- |
| 1,000 simulated kills | 86 of 8,483 | None, and none in 1,000 more |
| Three live plays of a kill after a return, at true time | 16, 13 and 14 | 0, 0 and 0 |

The first fix by itself took 22 lost buffers to one, in 400 simulated kills.

**The first form cost refusals.** It never offered a block that had parts, which the traffic of that trial did not show. `faults.size_with_racks_and_a_kill_in_a_longer_run` then failed. On its pool, with code blocks of 200 us and the loss of a rack, 30 simulated seeds refused 0.026% of the PRBs in 0.8.0, 0.056% with the first form, and 0.026% with the one that landed. On 200 fresh seeds of each of the two cases below, 0.8.0 lost 56 of 579 and 1,671 of 6,794 soft buffers, and the landed form lost none.

**Tests.** `cases.sim-server-soft-state-after-a-return` and `cases.sim-server-parts-after-a-crash`. Both fail without the fixes.

**Cost.** The protocol has one more message, and fetches double briefly after a change of the pair. The simulated uplink was unchanged.

**What is left.** Only the last former member is named, so soft state can still be lost if several servers are down at once. The promise covers one crash.
