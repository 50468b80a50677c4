# W7: false gaps and loss alarms

**Status:** open

**Found by** models, on real processes (`stale-map.sh`, `unheard_ue_stops_horizon`, `false_gap_after_rolling_restart`).

**How it showed.** Every user of a site got a gap of unknown length, with nothing lost.

**Cause.** Spares and removed servers counted as harmed. A survey stopped at 1,024 blocks. One block that never passed kept the site from closing a view.

**Fix.** The [proof by views](../views.md) mends the first two. For the third, a site now waits only for blocks that were acknowledged.

What is open: a server's restart while another domain is dead is not forgiven if the site is absent, or has acknowledged blocks that wait behind one that never passes.

**Test.** `tests/faults/test_false_alarms.py`, whose last test is marked as open.

**Cost.** None.

**Tried.** Nothing for the open part. The servers that are left cannot show what the dead one and the restarted one shared.

**Not traced.** Four of about 77 runs of a model's seeded load on the last fixes had gaps of unknown length, though fewer than two failure domains had failed. In two a server had been cut off for over 250 ms, and in one a spare had been added and not started. None was played again.
