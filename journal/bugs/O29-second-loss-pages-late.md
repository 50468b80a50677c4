# O29: a second loss of the same size does not page, and a plain restart pages for an old loss

**Status:** open

**Found by** a model that ran a real Prometheus beside real processes.

**How it showed.** The same disaster came twice, 16 minutes apart. `users_cut_short_total` was reset by the reboot, and was 4 again before the next scrape, so nothing paged in the 75 s that were watched. A plain restart of the upper node paged for the first loss 15 minutes later. Both showed in 2 runs of 2.

**Cause.** The rules page if the counter rises, or had no sample 15 minutes ago. The application, the log and the metric are right.

**Fix.** None was tried, for lack of time. A node could export the time of its latest loss.

**Test.** `PrometheusTest.ASecondLossOfTheSameSizePages`, marked as open.
