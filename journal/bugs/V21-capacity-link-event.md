# V21: `capacity` does not scale an event's link rate

**Status:** open

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `capacity` scales `fronthaul.gbps` but not an `impair` event's `gbps`: a link of 10 halved to 5 gives 21 sites, and a link of 5 gives 51.

**Cause.** `with_sites` leaves the event's rate as it is.

**Fix.** None yet.

**Test.** `tests/faults/test_capacity_link_event.py`, marked as open.
