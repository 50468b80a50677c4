# T2400: a pool refuses much of its uplink while its cores are half idle

**Status:** open

**Found by** a model that audited the admission. Another found that it stood in the manual only as a limit, and that `server.TwoStandbys` had been given less load to pass.

**How it showed.** These figures are simulated.

| Load | Asked | 0.7.0 | Now |
| --- | --- | --- | --- |
| 24 sites on four servers of three cores, with the tunable decoder | 4% of PRBs refused | 33.4% | 52.8%, with 49% of the cores' time busy |
| Three wide sites on three servers of one core | No block of 120 refused | not measured | 26 |
| A stadium's surge | 75% of cores busy, and 2% of bystanders refused | 52% and 3.6%, by the record | 51% and 3.9% |

The second load lost 6 blocks when [its test was loosened](../replaced-tests.md). No admitted slot of the other two was late beyond promise 5.

**Cause.** A server keeps time for its partner's crash, and a burst of a slow decoder's large blocks [closes a standby](../trunk-admission.md). Why this release refuses more was not traced. The time that it keeps for a surge of the downlink is the likely cause.

**Fix.** None.

**Test.** `cases.sim-admit-half-idle-refuses` and `server.TwoStandbys.ABusyOwnerOffersToTheOneWithCoresToSpare` are marked. The stadium takes 40 s, and has no test.

**Tried.** An earlier admission lent time to each site. That cut the first load's refusals to 12%, and made more schedules late.

**After 0.7.1.** [Even standbys and a steadier credit](../surges.md) did not help the first load, which has 56% of its PRBs refused. It is FDD, so it has no sprint.
