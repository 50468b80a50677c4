# O29: a second loss of the same size does not page, and a plain restart pages for an old loss

**Status:** mended

**Found by** a model that ran a real Prometheus beside real processes.

**How it showed.** The same disaster came twice, 16 minutes apart. `users_cut_short_total` was reset by the reboot, and was 4 again before the next scrape, so nothing paged in the 75 s that were watched. A plain restart of the upper node paged for the first loss 15 minutes later. Both showed in 2 runs of 2.

**Cause.** The rules page if the counter rises, or had no sample 15 minutes ago. The application, the log and the metric are right.

**Fix.** An upper node exports when its counts began, and keeps that in its state. A count also pages if it, or that time, differs from the last sample before the past 15 minutes. That sample is sought for a day, so a restart's missing scrapes do not count.
The time of the latest loss was not used: it depends on the host's clock, and would never page for a node that is first scraped over 15 minutes after its loss.

**Test.** `PrometheusTest.ASecondLossOfTheSameSizePages`, whose series now include that time, and `faults.counts_begin_anew_at_a_reboot_and_not_at_a_restart`.

**Cost.** One gauge, and each of three rules reads a day of two series for each upper node. An old loss pages again after a day with no scrape.
