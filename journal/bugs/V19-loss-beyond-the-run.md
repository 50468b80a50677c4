# V19: loss that outlasts the run excuses a stall

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `check` exited with 0 for a 40 ms pause of all servers beside 0.3% loss whose `for_s` reached far beyond the run's end.

**Cause.** Loss had a budget of late slots, from the event's whole length and all of the run's datagrams, idle heartbeats included.

**Fix.** That of [V20](V20-loss-budget-pooled.md). Where a bound is still needed, it counts only the packets of slots that were played.

**Test.** `faults.loss_after_the_traffic_does_not_excuse_a_stall`, and `check.OnTime.AStallCannotSpendTheAllowanceOfLossThatNobodyRecorded`.

**Cost.** See V20.

**Tried.** Cutting the event's length to the traffic's end: the test still got exit 0.
