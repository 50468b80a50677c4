# H8: an idle pool starves a site at MTU 1500

**Status:** open

**Found by** a model that simulated admission in 0.3.0.

**How it showed.** A site got no ACK for a whole surge on cores that were 3% busy. An idle TDD pool refused 60% of PRBs and blanked 8% of its downlink (simulated). By reading, a wide carrier beside a small one never becomes overdue.

**Cause.** Wide blocks do not fit their shard's time for packets (`server/admission/shard_cores.cpp`), and then fill the site's plan. `auto` gives too few shards (`config/reading.cpp`). The overdue test is in `server/downlink/downlink.cpp`.

**Fix.** None yet.

**Test.** `cases.sim-admit-site-starved-mtu1500` and `sim-admit-idle-pool-starves-tdd`. The part that was found by reading has no test.

**Tried.** An admission that did not land tried this: see [the time that TDD leaves](../speed-left-out.md). With shards for the sites that a server stands by for, neither case refused anything.
