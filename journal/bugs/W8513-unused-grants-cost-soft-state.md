# W8513: unused grants cost other phones their soft state

**Status:** mended

**Found by** a model that tested pools of DUs on 0.8.0.

**How it showed.** A cell of 273 PRBs was full of configured grants that idle phones did not use. About half of the other phones' retransmissions after 60 to 100 ms were not combined, and failed.

**Cause.** The site keeps the samples of each failed attempt as a third copy, noise too. When its memory was three quarters full, it dropped those of every idle block that was over 50 ms old, and the servers then started those blocks afresh.

**Fix.** Blocks of which every attempt was silent go first. The others go only if the memory is still that full.

**Test.** `custody.UnusedGrants.CostNoOtherBlockItsEarlierTransmission`.

**Cost.** While the memory is that full, a block that is too faint to be heard loses its soft state sooner than before.

**Not chosen:** to drop noise at once, since a faint block that passes for noise gains from combining.
