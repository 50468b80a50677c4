# V62: a restart is held against the pool as load that was not played

**Status:** mended

**Found by** a model that killed a lone site for one slot.

**How it showed.** "Only 51.5% of the uplink load was played", and under 90% on four seeds of six (simulated, 0.5 s).

**Cause.** A site or upper node that restarts draws new arrivals. The checker kept to the first life's draw.

**Fix.** A site records the slot from which it draws anew. An upper node's first slot was recorded already. The checker begins a new draw at each.

**Test.** `verdicts.Load.IsThatWhichARestartedNodeDraws`.

**Cost.** The draws still differ after an outage or pause that fills a carrier's queue, since the node then skips ahead.

**Rejected.** Replaying the first draw in the node costs time in proportion to the run's length, at a restart, and changes the traffic of every seeded test with one.
