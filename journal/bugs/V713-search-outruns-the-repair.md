# V713: the search can report a loss that the product does not have

**Status:** open

**Found by** the search, in schedule 70001889, which fails on 0.7.0 too.

**How it showed.** With the upper node down for 0.3 s, three servers crash 30 ms apart, and 199 blocks are lost.

**Cause.** The search takes the third copy out of some schedules, and expects the servers to pair all blocks again between crashes. Here they had not. It grows with the backlog: of 24 other seeds, 1 shows it at an uplink load of 0.2, 7 at 0.4 and 17 at 0.7. With the third copy, nothing is lost.

**Fix.** None yet.

**Test.** `Search.ServersAloneBearThreeCrashesInTurn` is marked.
