# W4: a site that is paused between two carriers airs the rest after the slot has ended

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`paused_site_airs_stale`).

**How it showed.** In 848 pauses, 46 calls of `transmit` began after their slot's end. Now none does.

**Cause.** The gate read the clock once for all carriers.

**Fix.** It reads it before each. If the slot ends during a call, the site says nothing of it, so the application hears of it as uncertain.

**Test.** `ru.Gate.AStallBetweenTwoCarriersAirsNoMoreAndIsNotVouchedFor`, `faults.site_is_paused_between_two_carriers`.

**Cost.** Two readings of the clock for each carrier that airs.
