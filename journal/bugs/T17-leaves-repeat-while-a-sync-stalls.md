# T17: while an application cannot sync, repeated Leaves make slots late on a thin link

**Status:** open

**Found by** a model that retested the fix of [T16](T16-repeated-reports-flood-the-link.md) on real processes, with time stretched 30 times.

**How it showed.** With 4,096 users a carrier coming and going, and the application's disk full for 0.6 s, 99.24% and 99.86% of slots were on time on a link of 0.5 Gbit/s. At 0.8 Gbit/s all were (simulated).

**Cause.** By reading, a `Leave` repeats until its `Vacancy`, which waits for a sync. The upper node still answers, so each report has 256 of them, where admission books 520 bytes a site.

**Fix.** None was tried, for lack of time. A `Leave` that has been echoed could repeat less often.

**Test.** `cases.sim-upper-cannot-sync-while-users-leave`, marked as open.
