# H3: a few sites with a wrong clock step every server's

**Status:** mended

**Found by** two models, which stressed the servers and tested the wire of 0.3.0.

**How it showed.** With one site of five, or two of seven, 5 ms ahead, the right sites got no ACK and aired nothing. In a pool of one site, a step back of its clock stops all servers for up to 20 ms.

**Cause.** A server asked only the sites of its first shard, and took one of one for a majority. A server also follows the only site that there is, and stands still to do so.

**Fix.** A server asks five sites of any shard. With fewer than three sites it goes back the last 20 ms in strides of 2 ms, and works for 4 ms in between.

**Test.** `cases.sim-clock-one-site-of-five`, `sim-clock-two-sites-of-seven` and `faults.repair_while_the_only_sites_clock_steps_back`.

**Cost.** After a step back of its clock, a lone site waits about four times the step for its servers, where it waited once.

**Tried.** Strides for the whole way. From 60 ms the pool was then not back within 150 ms.
