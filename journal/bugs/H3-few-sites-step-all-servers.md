# H3: a few sites with a wrong clock step every server's

**Status:** open

**Found by** two models, which stressed the servers and tested the wire of 0.3.0.

**How it showed.** With one site of five, or two of seven, 5 ms ahead, the right sites got no ACK and aired nothing. In a pool of one site, a step back of its clock stops all servers for up to 20 ms.

**Cause.** A server asked only the sites of its first shard, and took one of one for a majority. A server also follows the only site that there is, and stands still to do so.

**Fix.** The first part is mended: a server asks five sites of any shard. The second is open: after a step back of 19 ms, a dead holder's blocks are copied again in up to 19 ms, against 7 (simulated).

**Test.** `cases.sim-clock-one-site-of-five` and `sim-clock-two-sites-of-seven` hold, and fail on 0.3.0. `faults.repair_while_the_only_sites_clock_steps_back` shows the open part.
