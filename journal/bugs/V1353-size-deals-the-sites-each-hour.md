# V1353: `size` deals the sites to servers anew for each hour

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** With the sites dealt once, as a pool does, an answer refused over 0.1% of an evening's PRBs in 3 of 8 runs. Dealt by that evening's load, it did in none.

**Cause.** Each hour went through the scenario's reader, which works out the weights from the loads.

**Fix.** Every hour has the weights of the load in `sized.yaml`, which are those that `configure` gives that file. Weights from the day's mean or each site's peak might need fewer cores. They were not tried, since a scenario has no key that could carry them to the pool.

**Test.** `sizing.Day.DealsTheSitesInEveryHourAsTheAnswerDoes`.

**Cost.** An answer can be larger.
