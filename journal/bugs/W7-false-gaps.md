# W7: false gaps and loss alarms

**Status:** mended: it still pages, and no longer says lost

**With the [ledger](../ledger.md).** The pool pages that a loss cannot be ruled out, names the servers, counts no block as lost, and `ranpool pool accept` clears it. A run with a real loss looks the same. Servers that crash in turn while a crashed site is away now page too, where 0.6.0 surveyed their copies. Servers that are drained first do not. `faults.server_restarts_beside_a_dead_one_while_the_site_is_absent` and `servers_restart_in_turn_*` play it. The rest of this file describes 0.6.0.

**Found by** models, on real processes (`stale-map.sh`, `unheard_ue_stops_horizon`, `false_gap_after_rolling_restart`).

**How it showed.** Every user of a site got a gap of unknown length, with nothing lost.

**Cause.** Spares and removed servers counted as harmed. A survey stopped at 1,024 blocks. One block that never passed kept the site from closing a view.

**Fix.** The [proof by views](../views.md) mends the first two. For the third, a site now waits only for blocks that were acknowledged.

[W21](W21-drained-shutdown.md) and [W22](W22-view-that-a-site-cannot-close.md) were two more causes. A server that was added counted as harmed until a view was closed, and is now intact if it ran before the site was first given it.
With no added server excused, that took 2,500 `stale` schedules from 8 false gaps to 3. In those three, the server was cut off from the upper node as it was added, and the search now excuses only an addition that a fault may have hidden.

**What is open.** A server restarts while another domain is dead, and the site is absent or cannot close a view. Take a second run, in which the dead server and the site were only cut off, and got one more block acknowledged with the other just before all three died.
The upper node sees the same in both, and the second has lost a block. So it names a gap, which is the loud error. A spare that was added and not started, an added server that was cut off, and one that heard nobody for 250 ms each count as a failed domain for the same reason.

**Test.** `tests/faults/test_false_alarms.py`, whose last test is marked as open, and `custody.Views.AnAddedServerThatRanBeforeTheSiteWasGivenItIsUnharmed`.

**Cost.** None.

**Tried.** On paper: servers that promise not to serve a silent site until it has joined again. That is H34's outage.

**Not traced.** `ranpool search` names a false gap in seed 992002552 of `stale`, and in 90741 of `disasters,stale`, which 0.4.0 fails too. In both a spare site is added while the upper node is cut from the map, and that node then reboots.
The four runs of a model's seeded load were explained by reading, and not played again.
Seeds 32001809 and 32029679 of `faults,disasters,stale` named one too, in 30,000 schedules. Both have a spare site's first start and a restart of its upper node.
