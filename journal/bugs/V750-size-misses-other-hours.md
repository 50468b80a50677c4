# V750: `size` gives a pool that fails in another hour

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** It exited with 0 on a pool that refused 44% of the uplink in an arena's evening, and on a link that refused 4.6% in the hour of the TDD carriers.

**Cause.** It played only the hour with the highest means. But a site is served by two servers, and all TDD carriers send in the same slot, so a lower mean can need more.

**Fix.** The answer is played in every hour that no other covers on every carrier. The hour that fails worst joins the search, which is then repeated. [The design](../sizing-every-hour.md) has the options.

**Test.** `faults.size_holds_the_hour_of_the_tdd_carriers` and `faults.size_sees_one_sites_own_peak_hour`.

**Cost.** Up to 16 more runs for each easy hour, the final runs for each that is near the limits, and a search for each that fails.

**Tried.** A cheaper form of the first test, with three final runs of 0.15 s, failed. The search found the TDD hour, but its 38.7 Gbit/s refused 0.21% in a longer run. So few runs miss the rare bursts, and the test keeps its first form, with four runs of 0.3 s.
