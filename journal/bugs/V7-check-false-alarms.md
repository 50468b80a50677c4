# V7: `check` raises false alarms

**Status:** mended

**Found by** models that stressed the servers, tested the verdicts and audited 0.3.0.

**How it showed.** A server that crashed again within a second broke promise 2. So did clocks that drifted, a power loss on a slow disk, and an old disk that returned. A pause that `gather` was told of excused nothing. It exited with 2 if a spare never ran, or an event never came.

**Cause.** `rig/gather/gather.cpp` dates a life with no facts file at its last act, puts `--event` in the scenario and not among the faults, skips the switch's lives, and keeps events after the stop. The checker counts a hold that came after a gap. Records were ordered by clock.

**Fix.** Records are [ordered by cause](../order-by-cause.md), which covers drift and the slow disk, and a spare needs no history. A life with no facts begins at its first record. Pauses that `gather` is told of, and told stops of the switch, are faults. Events after the stop are dropped.

The old disk is no false alarm. Acknowledged blocks were lost, so it is exit 1 either way, and the words "though a server had it" are true. A gap that the pool names too soon leaves the same history, so accepting it would hide that breach from the search.

**Test.** `tests/rig/gather`, `faults.short_life_raises_no_alarm`, `pause_that_gather_is_told_of_is_blamed` and `pool_that_stops_before_an_event_can_be_checked`. `check.Verdict.ADiskThatReturnsAfterAGapMakesItWrongUnlessItHadBeenGivenUp` replaces a test that asked for the excuse.

**Cost.** None. A stop of the switch that `gather` is not told of excuses nothing.
