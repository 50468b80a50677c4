# T215: after a rack's loss, two-core servers refuse a load that 0.6.0 carried

**Status:** mended

**Found by** a fault test. A model traced it. All figures are simulated.

**How it showed.** Six sites with a slow decoder lost one of three racks. Up to 42% of their PRBs were refused for `cores` for the rest of the run, while other servers were idle. The answer of `size` held in only two of three runs.

**Cause.** A site took the next server of its ranking, whatever that served already. The margins for the next crash then left too little of two cores.

**Fix.** In a pool with more servers than sites, each server tells its load: two for a site that it owns, and one for a site that it stands by for. A site that has lost one of its first two servers, and is refused for cores, ranks a lighter server in the place of a shared member. It does so at most every 25 ms, in turns that are drawn at random, and takes its old ranking when its servers are back. No margin has changed.

These are the percentages of PRBs refused in 0.32 s, for each rack on two seeds.

| Servers | Before | Moving only from an owner of several | Moving from either shared member |
| --- | --- | --- | --- |
| 9 | 1.6 to 54 | 1.7 to 50 | 1.3 to 57 |
| 12 | 1.8 to 39 | 0.5 to 38 | 0.3 to 1.0, and once 19 |
| 15 | 0.02 to 42 | 0.02 to 23 | 0.02 to 2.1 |
| 18 | 0 to 0.7 | 0 to 0.8 | 0 to 0.23 |

Nine servers are too few: they refuse up to 28% with no crash. The wrong guess was that only owners matter. A standby with a site of its own has too little left for a takeover, so the owner refuses too.

**Tests.** `cases.sim-server-rack-dies-in-sparse-pool`. `faults.size_with_racks_and_a_kill_in_a_longer_run` could not fail, and now asks that the answer held in all of its runs.

**Cost.** A site that is crowded probes other servers meanwhile. A pool with as many sites as servers does none of this. `size` asked for 28 Gbit/s here, which was [T1201](T1201-small-pool-refuses-at-a-crash.md).

**Tried before.** Handing out 95% of the cores, or dropping an allowance for polling, repair or the partner's own sites, let smaller pools hold. Each weakens the margin for a crash.
