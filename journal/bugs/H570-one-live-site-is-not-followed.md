# H570: a node that hears one site keeps a wrong time, or gets none

**Status:** mended before any release had it

**Found by** a model that tested [the vote on the time](../one-vote-on-time.md) on real processes.

**How it showed.** An upper node with one site, whose own host drifted by 30 ms, had a blank downlink for good. An office that rebooted beside one live site, 37 s ahead of all hosts, never took the time. That site then stood still, and was ready.

**Cause.** Near the pool's time, only a node's own host could second one site. A starting node believed a lone site only up to 5 s ahead.

**Fix.** A node whose sites fail the vote asks other servers and upper nodes in turn, and goes as far as both the site and that node are. After 1 s in which nobody else answers, a starting node takes the lone site's time, which opens [S569](S569-the-last-site-gives-the-time.md). A site that stands still is not ready.

**Test.** `sim.Clocks.ANodeWhoseHostDriftsAwayStaysWithTheOneSiteThatItHears`, `AnOfficeThatRebootsTakesTheTimeOfTheLastSiteThatRuns` and `OneSiteThatIsFarAheadOfAllHostsMovesAndStopsNoOther`.

**Cost.** That office serves a second later than in 0.7.0.
