# W196: the checker called right downlink slots wrong after a change of spacing

**Status:** mended

**Found by** a model that killed a pool of the rig's nodes, changed `scs_khz` in its folder, and started it again.

**How it showed.** `ranpool check` reported promise 4 as broken for slots that had aired before the change.

**Cause.** The checker encoded each block at the spacing that the folder had last.

**Fix.** The record of a submitted block has its spacing, and the checker's encoder no longer reads the settings.

**Test.** `check.SlotEncoder.EncodesABlockAtTheSpacingThatItWasSubmittedAt`.
