# V31: a run whose history overflowed is accused of what its lost records would have cleared

**Status:** mended. Why two runs overflowed is not known.

**Found by** a model, in the [true-time runs](../true-time-costs.md).

**How it showed.** The launcher of an overloaded `ranpool run` was stopped for 4 s, with time stretched 10 times. `check` exited with 3, but `report.json` read false for every promise, and named 2,911 violations and 305 stuck users.
The summary and the page listed them, and `compare` said NO five times. `capacity` printed such a trial as failed, and its code counted it as a broken safety promise.

**Cause.** Only the five words of the verdict knew of lost events. All else was worked out as if the history were whole.

**Fix.** In such a report every promise and every finding is `null`. The summary, the page and `compare` say that there is no verdict, and the first two name the nodes that lost most.
`capacity` calls the trial unknown, says that its answer is a lower bound, and exits with 3. An older `report.json` keeps its claims until `check` writes it again.

**Test.** `check.Promises.LostEventsAccuseNobody`, and `ClaimsNothingOfAHistoryThatOverflowed` of `check.Page` and `check.Compare`. Since [H80](H80-no-verdict-on-a-stalling-host.md), a launcher that is stopped for 5 s loses no event.

**Cost.** Such a run has no charts, nor has a comparison with it.

**Why a buffer overflows.** The two runs' folders are gone, and no quiet machine was at hand. In the simulator, a site of four carriers that is refused everything records 10 MB/s, and its ring holds 8 MB. The surge's servers and upper nodes wrote under 13 MB each in the whole run, into rings of 64 MB.
So the sites' rings overflow if the launcher is held up for 0.8 s, or if the disk falls 2 GB behind, which 36 such sites bring about in 6 s at the earliest. A run drains for up to 10 s. Neither is shown to be what happened, and the switch's ring of 1 MB is not ruled out.
