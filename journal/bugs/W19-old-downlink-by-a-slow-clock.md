# W19: a site whose clock is 2 ms behind airs the last UE's downlink to the next

**Status:** mended

**Found by** a model, on real processes with time stretched (`next_ue_old_downlink_clock.py`).

**How it showed.** With the site's host 2.2 ms behind, 24 of 84 new UEs got slots that were meant for the last one.

**Cause.** [W1](W1-old-downlink.md)'s fix waited `downlink.lead_slots` by the site's clock, but the upper node numbers its submissions by its own.

**Fix.** `ru/turnover.cpp`. The date of the datagram that makes a place vacant gives the last slot that can have been handed in before the end. Both MACs let the next UE in once that slot has passed the site's gate, and neither has a timer of its own.

**Test.** `faults.ues_come_and_go_at_a_site_whose_clock_is_behind`. `fapi.OwnMac.APlacesNextUeWaitsUntilTheLastOnesDownlinkHasAired` now gives the MAC that slot.

**Cost.** None: with right clocks the library's MAC has the place back about 1 ms sooner.

**Tried.** A generation on each downlink block was not built. The site sees only PRBs, so every section would have had to name its user, and one old block would blank a whole carrier's slot.
