# H221: blocks that an outside MAC held back for credit were not counted as refused

**Status:** mended, and never released

**Found by** a model that compared the two MACs with the rule for credits.

**How it showed.** A `fapi::Site` that kept to its credit had few refusals in `ranpool_refused_total` however long its UEs waited, so its overload looked like health.

**Cause.** Only the rig's MAC counted such a block.

**Fix.** Both count it with `ru::count_held_back`. A PDU may say whether it was `held_back`. If it does not, the rig's rule holds: a block that starts under a short credit has waited. That counts too many for a MAC that ignores its credit, but only while the pool is refusing that site anyway.

**Test.** `fapi.OwnMac.ABlockThatTheCreditHeldBackCountsAsRefusedOnce`.
