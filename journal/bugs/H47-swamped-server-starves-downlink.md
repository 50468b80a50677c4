# H47: a swamped server never airs one site's downlink

**Status:** mended

**Found by** the search (`--kinds stale,disasters --seed 77001049`). A model traced it.

**How it showed.** On 13 slow one-core servers with a silence of 100 us, one site had almost no downlink for 110 ms, though its carriers were overdue (simulated).

**Cause.** An overdue carrier went only if the booked slots had slack. That slack left out the time that is kept for the downlink itself. Overdue uplink blocks used up all the rest, so it was never above 0.

**Fix.** The time kept for the downlink counts as the overdue carrier's (`CoreLedger::could_start_downlink`).
That was not enough in 1 of 3,000 fresh disasters (seed 6301517), where starved blocks overbooked the cores without a break. So a carrier that has been refused 16 times and takes under 30 us needs no slack.

**Test.** `tests/search/fixed/swamped-server-starves-downlink.yaml` and `server.OneHost.ASmallCarrierThatHasStarvedNeedsNoSlack`.

**Cost.** None was measured.

Seed 971000660 of the same search was [H46](H46-absent-sites-outvote.md). Seed 77000057 was reported with them, but fails on 0.4.0 with none of the kinds `stale`, `disasters` and `faults`.
