# V713: the search can report a loss that the product does not have

**Status:** mended

**Found by** the search, in schedule 70001889, which fails on 0.7.0 too.

**How it showed.** With the upper node down for 0.3 s, three servers crash 30 ms apart, and 199 blocks are lost.

**Cause.** The search takes the third copy out of some schedules, and expects the servers to pair all blocks again between crashes. Here they had not. It grows with the backlog: of 24 other seeds, 1 shows it at an uplink load of 0.2, 7 at 0.4 and 17 at 0.7. With the third copy, nothing is lost.

**Fix.** If a schedule without the third copy is unsafe, the search plays it again and watches `single_copy_blocks` before each later crash. If that is above zero and falling, the crash has outrun the repair, and the schedule is judged with the third copy, as a real pool has it. A repair that is stuck is still reported.

**Not chosen.** A longer wait between crashes, reckoned from the backlog. That is another guess, and every loss within it would be excused.

**Test.** `search.Seeds/CrashesThatOutrunARepair.*`, on the same 48 seeds that the marked test had, and `search.Search.ARepairThatIsStuckIsStillReported`.
