# T215: after a rack's loss, two-core servers refuse a load that 0.6.0 carried

**Status:** open

**Found by** a fault test. A model traced it. All figures are simulated.

**How it shows.** `size` finds no pool of two-core servers in three racks for six sites with a slow decoder. It tries up to 105 servers, and 0.17 to 24% of PRBs are refused for `cores`. In 0.6.0 that run held on 20.

**Cause.** A lost rack's site may move to a server that already owns one, however many others are idle. The margins for the next crash then leave too little of two cores.
Refusals go on through the run, so neither the first slots' windows nor the moment of the crash explains them.

**Mended in part.** The margins for a host's own crash and for its partner's [added up](../wide-blocks-and-stretched-windows.md). With a sum for each, `size` answered 18 servers. But that held in only two of three runs, and the search took refusals for the cores as a want of link: it asked for 47 Gbit/s, where its estimate was 1.2.

**Tried.** Each of these alone let the search's first run hold on 27 servers or fewer. Each weakens the margin for a crash, and none was played against surges.

- Handing out 95% of the cores, for 86%.
- No allowance for a quiet host's polling, or none for repair after a crash.
- Not keeping half of a partner's time for its own sites.

Taking the larger of the two allowances, and not their sum, also let that run hold, but `size` still found no answer. Moving such a site to an idle server was not tried.

Counting the 14% of the cores that is never handed out towards a quiet host's allowance, for 0.45 cores in all, does pass the test. The three of 1,000 fresh surges that were then late are late without it too.
It is left out because `server.OneHost.ShardsThatBookAtOnceShareOneLedger` then books 8% more than it allows, and `sim-admit-tdd-cores` refuses 1.06% where 1 is allowed. That case refuses from 0 to 1.4% on other seeds, with the change or without.

**Test.** `faults.size_with_racks_and_a_kill_in_a_longer_run` is marked.
