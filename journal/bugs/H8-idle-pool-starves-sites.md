# H8: an idle pool starves a site at MTU 1500

**Status:** mended

**Found by** a model that simulated admission in 0.3.0.

**How it showed.** A site got no ACK for a whole surge on cores that were 3% busy. An idle TDD pool refused 60% of PRBs and blanked 8% of its downlink (simulated). By reading, a wide carrier beside a small one never becomes overdue.

**Cause.** `pool.shards: auto` counted only the sites that a server owns, so one shard's core had the packets of several sites while most cores idled. Wide blocks did not fit that shard's time, and then filled the site's plan. The count of shed downlink slots was the site's, so a small carrier that was served reset it for a wide one.

**Fix.** `auto` gives enough shards for the sites that a server stands by for too (`config/reading.cpp`). Each carrier has its own count (`server/downlink/downlink.cpp`). Both come from [an admission that did not land](../speed-left-out.md).

**Test.** `cases.sim-admit-site-starved-mtu1500`, `sim-admit-idle-pool-starves-tdd` and `server.ThinDownlink.AWideCarrierBecomesOverdueThoughASmallOneBesideItIsServed`.

**Cost.** A server with more cores than sites has about twice the shards, each with its socket or queue, and its memory. One site's packets are still one core's work.
