# H8300: a message that grows with the pool crashes its sender

**Status:** mended

**Found by** a model that tried 0.8.0 at the limits that the manual states.

**How it showed.** With 350 servers at an MTU of 1,500, the upper node exited in 5 of 5 lives with "no datagram has room". At an MTU of 1,280, a site on which 96 places had sent exited 53 times in a second after the office lost power.

**Cause.** `RolledLives` had 4 bytes for each server in one entry. `FreedSamples` came in pages, whose size had been worked out by hand and was 2 bytes too large.

**Fix.** `protocol/site_room.h` works out the room behind an entry at the least MTU, and every page for or from a site takes its size from there, or is checked against it when it is compiled. The lives go in pages. A `Roll` says how many, and the site takes it only once it has them all. That also closes a gap that was found by reading: just below the size that crashed, the two were in different datagrams, so a site could take a roll whose lives had been lost.

A DU's `Petition` names the servers that are unheard, and so reached 2,333 bytes with 2,000 servers, where a server dropped any over 2,048. That limit is now 4,096. The other entries with a length were read, and fit. Those between nodes of the office may be long datagrams.

**Tests.** `cases.sim-limit-many-servers-least-mtu` and `cases.sim-limit-many-places-least-mtu`, which crash 0.8.0. `protocol.MessageSizes.*` builds each message that grows at its largest, and `membership.Petition.TheLargestIsOneThatAServerPassesOn` the last. `ru.Runs.ARollCountsOnlyWithAllOfItsLives`.

**The bounds,** each tried once after the fix:

| Bound | How | Result |
| --- | --- | --- |
| 2,000 servers at an MTU of 1,280 | Simulated for 20 ms, and live by `apply`, with three running | Served |
| 10,000 sites | Live by `apply`, with one running | Served. The simulation took 60 GB, and was ended before slot 0. See O8208 |
| 1,000 upper nodes | `configure` and dry runs, with all other counts at their bounds | Accepted. The simulation did not reach slot 0 in 330 s on a busy host, so no service was seen |
| 64 shards on 512 cores; 12 carriers of 4,096 users; an MTU of 65,000 | Simulated, each by itself | Served |
| Over 4 million users, or more upper nodes than sites | `configure` and `simulate` | Refused, with the cause |

**Cost.** Both messages have one more byte. A roll of 2,000 servers takes 8 datagrams.

**What lost.** Refusing such pools would have taken back the manual's limits. Pages that follow the pool's own MTU would be fewer, and could not be checked at compile time.

**What is left.** By reading, a site saves the lives of only the first 400 servers for its next start. It has the others again with its next roll.
