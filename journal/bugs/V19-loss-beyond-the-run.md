# V19: loss that outlasts the run excuses a stall

**Status:** open

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `check` exits with 0 for a 40 ms pause of all servers beside 0.3% loss whose `for_s` reaches far beyond the run's end.

**Cause.** `most_slots_lost_to_packets` counted the event's whole length, so 50 ms of loss got the whole run's budget.

**Fix.** None yet.

**Test.** `tests/faults/test_check_loss_budget.py`, marked as open.

**Tried.** Cutting the event's length to the traffic's end, which was taken out again: the test still got exit 0. The run goes on until the event ends, so the count of datagrams probably includes that idle time too. That was not confirmed.
