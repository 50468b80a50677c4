# V752: `size` counts runs as held that are not

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** With samples of 5 bits it said that 17 of 20 runs held, and `simulate` held none.

**Cause.** Too many failed first tries were struck from each verdict, since no size changes them.

**Fix.** They still do not steer the search. But they count in `confidence`, which names the reason, and the answer is not held if most final runs have them.

**Test.** `faults.size_counts_no_run_as_held_that_its_report_does_not_hold`.
