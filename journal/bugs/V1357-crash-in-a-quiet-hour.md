# V1357: one refusal after a crash fails a quiet hour of a sized pool

**Status:** mended

**Found by** a model that tested the planner's tools after 0.7.0.

**How it showed.** Three random networks of 2 to 4 sites were sized with 60 runs of 0.5 s. All three had failed an hour when sized with 10. Each hour was then simulated for 1 s with a crash. 4 of the 72 runs refused 0.18 to 0.53% of their PRBs, where 0.1% is allowed.

**Cause.** Each had a single refusal, for `link`, among 1,100 to 3,100 attempts. All four held with no crash, with a link of 13 Gbit/s, or when played for 10 s. More cores changed nothing. `size` accepts an hour in which one run of 20 fails, so it does not buy that link. The refusal is [T1201](T1201-small-pool-refuses-at-a-crash.md).

**Fix and cost.** Those of T1201. The 72 runs were not played again.

**Tried.** [More runs for each hour](V1354-size-is-surer-than-its-runs.md) mended one network of the three.

**Test.** `faults.sized_link_carries_a_quiet_hour_through_a_crash` plays the recorded answer, which now refuses nothing.
