# T6: `pool.domains: 2` piles standbys on three servers

**Status:** mended

**Found by** a model that followed leads in 0.3.0.

**How it showed.** Of 24 servers, server-0 took 2.4 times the mean of blocks. Thirty one-core servers at 2% load had 99.6 to 99.8% on time (simulated).

**Cause.** In the tournament of `protocol/placement.cpp`, a server whose opponent was in its own domain skipped to later rounds. With two domains an opponent has the owner's parity until the count wraps, so the skipping ended at server 0, server 1 or the last.

**Fix.** Servers whose opponents are in their own domain meet each other in that round. Pools in which each server is its own domain keep their pairs.

**Test.** `cases.sim-server-two-racks` and `protocol.Placement.FewRacksOrHostsDoNotPileStandbysOnAFewServers`.

**Cost.** None known.
