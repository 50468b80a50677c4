# H19: short leads are accepted, and an idle pool then refuses or blanks

**Status:** mended

**Found by** two models, which stressed the servers and tested the wire of 0.3.0.

**How it showed.** `harq.plan_lead_slots: 0` at 40 km had 93 to 98% of PRBs refused on a link that was under 30% full. `downlink.lead_slots: 1` blanked a third of the downlink, and no counter said so.

**Cause.** The dealers of link bytes get 40% of the time for admission, however little that is, and a block that is wider than its server's share of the link has no other way in. The downlink was paced over a whole slot even where the lead left less, and what was still due at its last instant was dropped.

**Fix.** Where a wide block needs the dealers, a lead that leaves under 200 us for each of their tiers is refused at the start, with the least lead that works (`config/feasible.cpp`). The downlink's window is at most half of the time from its submission to its last instant (`protocol/timing.cpp`), and its share of the link shrinks with the window.

**Test.** `cases.sim-admit-short-plan-lead`, which is now refused, `sim-admit-short-downlink-lead`, which now has no blank slot, and two rows of the scenario's errors in `tests/rig/scenario/scenario_test.cpp`.

**Cost.** At 15 km, a downlink lead of 2 has 87% of the link's usual share, and a lead of 1 has 37%. The default is unchanged.

**Tried.** The 200 us are from simulation, with a 5 Gbit/s link. Six servers (one tier) played 98.5% of their traffic with 200 us and 78% with 150. Twelve and twenty (two tiers) played 95 to 100% with 400 us, and 80 to 83% with 250. Just above the limit many attempts are still refused before one passes.
