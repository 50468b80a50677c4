# H1703: a block with the pool's own check fails for ever at redundancy version 0

**Status:** mended

**Found by** a model that tested a MAC of its own on the real programs. The fix of W600 had caused it.

**How it showed.** With `block_check: pool` and no noise, 2 of 64 users were stuck within 3,000 padded blocks. Their MAC always sent version 0, which 0.7.0 allowed.

**Cause.** The receiver refused [ties](../shifted-blocks.md#what-no-receiver-can-do) on every carrier. The 64-bit check settles them.

**Fix.** Blocks with that check skip `nr::AlignmentCheck`, from the third copy too.

**Test.** `phy.Misread.ABlockWithALongerCheckNeedsNoSecondVersion`.

**Cost.** None. Such blocks no longer pay for the check.
