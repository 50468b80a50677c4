# W12: a user's count runs into the next generation at 2^36 blocks

**Status:** mended

**Found by** a model, by reading.

**How it showed.** In a unit test, a UE at its last number could start another block.

**Cause.** Neither MAC kept the rule of `ru/mac.h`.

**Fix.** Both ask `ru::has_numbers_left`, and a user that has none leaves once its blocks are through.

**Test.** `fapi.OwnMac.AUeLeavesBeforeItsCountRunsIntoTheNextGeneration`, and `cell.Harq.AUserLeavesBeforeItsCountRunsIntoTheNextGeneration` for the rig.

**Cost.** A UE that sends in every slot is ended after 397 days.
