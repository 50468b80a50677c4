# V20: one stall can spend a long loss event's whole budget

**Status:** open

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `check` exits with 0 for a 40 ms pause of all servers beside 0.3% loss on `links: pool` for the whole run, which alone makes no slot late.

**Cause.** `most_slots_lost_to_packets` counts all datagrams whatever `links` is, and its budget is pooled over the event.

**Fix.** None yet. A tighter bound needs many live runs to show that it raises no false alarm.

**Test.** `tests/faults/test_check_loss_budget.py`, marked as open.
