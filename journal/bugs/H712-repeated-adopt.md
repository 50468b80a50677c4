# H712: a repeated adopt kept a ledger from its turn

**Status:** mended

**Found by** the search, in schedules 70000280 and 70004592.

**How it showed.** The simulated operator repeats `adopt` while a site is declined. With syncs of 10 ms, a site was never served.

**Cause.** Each change of the stored turn made the node draw and sync a new value.

**Fix.** If only the adoption has changed, it offers the value that it has saved.

**Test.** The two schedules, in `tests/search/fixed`.
