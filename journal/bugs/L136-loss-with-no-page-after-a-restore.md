# L136: a replaced site and a restored application together can hide a loss

**Status:** open

**Found by** the search (`--kinds ledger`), in 4 of 100,000 schedules from seed 88000000, after the fixes of [L98](L98-loss-with-no-page.md).

**How it showed.** Acknowledged blocks were not with the application at the end, and nothing paged (simulated). None had been freed before an application had it, and no site still had it.
In three schedules a replaced site has its address again, the application is restored from a backup within about 20 ms, and the site then loses its state. In the fourth a site, two servers and the upper node are replaced together, and the old ones are stopped.

**Cause.** Not traced. The guess for the three is that the backup is from before the returning run was recorded again, and that its turn had not reached the store. A run that has kept its state serves at once, so it does not wait for that.

**Test.** `search.Search.EveryLossPages` is marked, and plays `tests/search/open/silent-loss-*.yaml`.
