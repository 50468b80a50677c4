# W2501: servers that were only cut off pass for restarted, and a needless page stands

**Status:** open

**Found by** a model that recorded real processes for 0.7.1.

**How it showed.** Two of three servers were cut off for 0.3 s, and the site's host rebooted meanwhile. All 1,114 acknowledged blocks were delivered. `RanpoolLossNotRuledOut` stood until it was accepted, and the log said "Awaited: none. Restarted: server-0, server-1". Nothing paged if the servers were paused, or if the site rebooted after the cut.

**Cause.** It is the cost of [L106](L106-returned-server-is-a-witness.md)'s fix. A server that has heard nobody for 100 ms takes a new life, since another host may have had its address. The upper node then does not count it as a witness.

**Tried.** Nothing was built. Without the new life, L106 lost 50 to 709 blocks with no page. A fix would have to show from the map's store that no other start of the server has served, also where the store was restored or out of reach. That is not a small change, and a mistake in it would hide a loss.

**What changed.** Both nodes' log lines and the manual now say that such a cut counts as a restart.

**Test.** `custody.CatchingUp.NothingPagesIfASiteRebootsWhileTwoServersAreOnlyCutOff` is marked. It also checks the upper node's log line.
