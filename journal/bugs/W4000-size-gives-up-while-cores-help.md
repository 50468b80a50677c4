# W4000: `size` gives up on a pool that only lacks cores

**Status:** mended

**Found by** `faults.size_with_racks_and_a_kill_in_a_longer_run`, after a change to the leases.

**How it showed.** At 17 servers, 15% of PRBs were refused for cores, and `size` said that more did not help. It had seen 27 servers hold.

**Cause.** The search added cores only if the worst run held with twice as many. That is one run at one size, and each size pairs the servers anew. At 33 servers that run refused 0.28%, which is a fiftieth of the failure but still above the limit.

**A wrong guess.** A model first blamed the renewals, since 0.7.1 refused 3 blocks in that simulated run and the new code 14, at any of eight moments of the crash. But with 14 or 16 km of fibre in place of 15, 0.7.1 refused 16 and 15, and the new code 13 and 13. At eight other sizes the two refused 0.134% and 0.142% on average. So 0.7.1 had been lucky in that run. What exactly decides that luck was not found.

**Fix.** As a last resort, the search adds cores if the refusals name them and twice as many cut the worst run's strain to under a quarter. It now answers 20 servers, as 0.7.1 did.

**Test.** That fault test, and `sizing.Sizing.AddsCoresThatHelpThoughTwiceAsManyPairTheServersBadly`.
