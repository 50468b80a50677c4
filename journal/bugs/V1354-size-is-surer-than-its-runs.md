# V1354: `size` seems surer than its runs allow

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** With `--runs 10`, 6 of 456 hours of 19 answers failed a run. Two of those hours failed again, in 3 and 2 of 20 fresh runs.

**Cause.** Ten runs show only that a size holds in 74% of runs, and the terminal had that only as a field which the manual did not explain. That figure also left out the other hours, which passed on 8 runs whatever `--runs` was.

**Fix.** Each other hour gets a third of `--runs`, and at least 8 if `--runs` has that many. The answer has the bound of the least sure hour. The command ends with it in words, and warns if it is under 86%. Giving every hour all the runs would take about three times as many for a day.

**Test.** `sizing.Day.MoreRunsFindAnHourThatSeldomFailsAndSayHowSureTheyAre` and `faults.size_of_few_runs_says_that_it_may_be_too_small`.

**Cost.** By default, each other hour takes 20 runs in place of 8.
