# T6: `pool.domains: 2` piles standbys on three servers

**Status:** open

**Found by** a model that followed leads in 0.3.0.

**How it showed.** Of 24 servers, server-0 took 2.4 times the mean of blocks. Thirty one-core servers at 2% load had 99.6 to 99.8% on time (simulated).

**Cause.** In `protocol/pool_map.cpp` an opponent has the owner's parity until the count wraps, so the skipping ends at server 0, server 1 or the last.

**Fix.** None yet. Suggested: run the tournament between domains, or give each standby to the least loaded server that is apart.

**Test.** `cases.sim-server-two-racks`.
