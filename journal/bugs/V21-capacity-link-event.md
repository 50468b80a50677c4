# V21: `capacity` does not scale an event's link rate

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `capacity` scales `fronthaul.gbps` but not an `impair` event's `gbps`: a link of 10 halved to 5 gives 21 sites, and a link of 5 gives 51.

**Cause.** `with_sites` leaves the event's rate as it is.

**Fix.** An event's rate on the fronthaul is scaled with the sites. One on `links: all` is exit 2, since it also limits the servers' ports, which do not grow with the sites.

**Test.** `tests/faults/test_capacity_link_event.py`.

**Cost.** None in a run.
