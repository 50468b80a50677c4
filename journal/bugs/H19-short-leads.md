# H19: short leads are accepted, and an idle pool then refuses or blanks

**Status:** open

**Found by** two models, which stressed the servers and tested the wire of 0.3.0.

**How it showed.** `harq.plan_lead_slots: 0` at 40 km had 93 to 98% of PRBs refused on a link that was under 30% full. `downlink.lead_slots: 1` blanked a third of the downlink, and no counter said so.

**Cause.** `protocol/timing.cpp` gives the dealers 40% of whatever time is left, and `config/feasible.cpp` asks only for the fibre's round trip. The downlink is paced up to its very last instant, and what is still due then is dropped (`server/downlink/downlink.cpp`).

**Fix.** None yet. Suggested: refuse a lead that the dealers cannot meet, and end the pacing a round early.

**Test.** `cases.sim-admit-short-plan-lead` and `sim-admit-short-downlink-lead`. Each also accepts a refusal that names its key.
