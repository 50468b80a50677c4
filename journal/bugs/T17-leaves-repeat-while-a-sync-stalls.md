# T17: while an application cannot sync, repeated Leaves make slots late on a thin link

**Status:** mended

**Found by** a model that retested the fix of [T16](T16-repeated-reports-flood-the-link.md) on real processes, with time stretched 30 times.

**How it showed.** With 4,096 users a carrier coming and going, and the application's disk full for 0.6 s, 99.24% and 99.86% of slots were on time on a link of 0.5 Gbit/s. At 0.8 Gbit/s all were (simulated).

**Cause.** Admission books 520 bytes a slot for a site's reports, and three things went far beyond that.

- A `Leave` repeated until its `Vacancy`, which waits for a sync. The upper node still answers, so each report had 256 of them.
- Every 32 slots the site sent the mark of every user that was not yet safe.
- When the sync came, all of its `Vacancy` messages left at once, and grants waited behind them.

**Fix.** With over 32 departures, a `Leave` that has been echoed is repeated only by the sweep. A sweep asks about 32 unsafe users and 32 others ([H69](H69-removed-site-waits-for-the-sweep.md)), and two more of each for each answer to the last one. An upper node sends a site 256 `Vacancy` messages in four slots at most.

**Result.** Simulated, on eight seeds at 0.5 Gbit/s, 3 to 60 slots were late, and now none is. At 0.3 Gbit/s, 1,022 to 3,094 were late on four seeds, 22 to 46 with the first two changes, and none with all three.

**Test.** `cases.sim-upper-cannot-sync-while-users-leave`, `cases.sim-upper-syncs-after-many-users-left` and `RepeatsWhileNothingIsSynced.*` in `tests/ru`.

**Cost.** By arithmetic, 16,384 places that end at once are vacant after 128 ms. With over 32 departures, a lost `Vacancy` is asked for after 16 to 32 ms, where it was 2 ms. While a sync is stalled, a lost `Safe` waits for its turn among 2,000 users a second.
