# W8505: `size` buys what nothing lacks, and forgets the sizes that held

**Status:** mended

**Found by** a model that checked the planner's answers against simulations of its own.

| It answered | Cause | Fix | It now answers |
| --- | --- | --- | --- |
| 11 x 16 cores, where 3 servers hold | If 1.5 times the link was too little, it next tried more cores and link together, and bought both | Four times the link is tried alone first. At the end it gives back servers and link while fresh runs hold | 3 x 16 cores |
| 98,094 Gbit/s, where 10 do | The links were searched on a pool that only just held, and each chance failure for `cores` counted against the link | On such a pool, a failure for `cores` says nothing of a link | 3.22 Gbit/s |
| "No size held", beside three that had | A much larger size that held only chose the next small step | Those sizes are kept, and checked on fresh runs if growth ends badly | 3 x 4 cores |
| No size, where four servers hold | The first ample pool was only ever doubled, and more servers refuse more | Unless that pool has room to spare, smaller ones are tried too | 4 x 4 cores |

Each figure is of one simulated search, on the network that showed the bug.

**Tests.** The five of `sizing.Blame`, which all fail without the fixes.

**A wrong guess.** The kept sizes were first used only if the last one failed. A search then ended with a size that held in two runs of three, though one with more link had held in each. Now they are also tried when more than one run in twenty fails.

**Not chosen:** to go on growing until 19 runs of 20 hold. A small network fails some runs at any size, so that would buy servers by luck.

**Cost.** A search whose final size had to grow plays up to a few batches more. That time was not measured.

**What is left.** More servers still refuse more, since placement does not charge the core that deals the link. That is [T8509](T8509-more-servers-refuse-more.md).
