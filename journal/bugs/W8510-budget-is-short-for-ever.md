# W8510: the budget is short for ever in a pool of many sites

**Status:** mended

**Found by** a model that tested pools of DUs on 0.8.0.

**How it showed.** With 100 DUs on three servers of two cores, `Budget::is_short` was true in 200 of 200 slots, and nothing was refused.

**Cause.** It was short while the headroom was below 16 entries, and such a pool caps the headroom below that.

**Fix.** It is short while the headroom is below 16 or its cap, whichever is less.

**Test.** `ru.PlanLimit.IsShortOnlyAfterRefusalsInAPoolOfManySites`.

**Cost.** None.
