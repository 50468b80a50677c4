# Large servers

**Problem.** 0.7.1 refused 20% of 704 busy carriers on four servers of 32 cores once one had crashed, with the cores 26% busy. Live, a core of a 24-core server carried 76% of what a core of a 4-core server did.

A model measured all of this. Figures are simulated on one seed unless they say live.

## Admission

A temporary trace wrote each term of the test at each refusal. On 5 x 32 cores after a crash, a partner's jobs took 3.1 to 5.1 ms of a slot's 15, and a block's serial part 1.1. Doing the largest block again never bound.

| `sim-scale-large-servers`, each row with those above it | PRBs refused |
| --- | --- |
| With the new data path | 5.8% |
| The sites' plan limit counts a server of many shards as several | 4.5% |
| Only three cores' wait for a serial part comes out of the crash's margin | 1.4% |
| The margin is spent while a partner is down | none |
| But only after 25 ms (chosen) | 0.07% |

**The serial part.** The old charge was the bound of list scheduling, in which every other core idles while the widest block starts last. A plain cap of three cores gave the same 1.4%, but would also forgive a peak cell's block of several hundred microseconds. So the other cores' wait comes out of the time for errors of estimate, up to half of that. Servers of up to four cores are unchanged.

That first version also shared the wait for a long serial part. With code blocks of 297 us on 56 cores, CI then found a crash in a surge late on three of eight seeds. So a serial part of 100 us or more keeps its whole wait. That pool delivers 7% less again.

Five of 48 seeds were still late, and one was without [the waiting below](#contention). So a shard with over a slot of jobs in its queue no longer waits, which also leaves one. **The live figures below are from before that,** and it may have taken back some of their gain. One run after it held 12.9 carriers a core on 24 cores, with no control beside it.

**The margin.** A pool is sized for the loss of one server, and the survivors then kept the same margin for a second. Now sites with tokens may use it, unless the slot is a surge. The uplink leaves as much again as the downlink usually takes of the window, since an earlier trial had blanked 10% of it.

| with a crash, `slowdown: 1.7` | PRBs refused, with the margin kept | spent | spent, with nothing left for the downlink |
| --- | --- | --- | --- |
| The busy hour, 18 sites on 4 x 3 cores | 5.4% | 0.43% | 0.46% |
| The same with layers, 26 sites | 1.6% | 0.07% | 0.02% |
| FDD, 12 sites | 20% | 0.95% | 0.82% |
| `sim-admit-bystanders-through-a-crash` | 14% | 7.8% | 7.0% |

The share of blank slots was the same in each row. So the downlink's part was not shown to be needed here, and it costs little.

**What it costs.** An overloaded pool of 5 x 3 cores lost one server for good, and 110 ms later another, in a surge in half of eight runs. It delivered 3 to 7% more than before. Five carrier-slots were late in all against two, and promise 5 broke in no run against one.

**Live**, the busy hour ran on 4 x 3 cores for 2 s by turns, with a crash at 0.3 s and a later surge. The host was shared and stalled often.

| three seeds | PRBs refused, %: kept | spent | late slots: kept | spent |
| --- | --- | --- | --- | --- |
| Every antenna, 14 sites | 21, 7.8, 20 | 11, 0.07, 4.8 | 11, 1, 4 | 40, 5, **2,099** |
| Layers, 18 sites | 3.5, 0.43, 13 | 0.45, 0.36, 0.32 | **72**, 3, **289** | 7, 41, 16 |

The runs in bold broke promise 5, and were not traced. So the gain shows live, but these runs cannot say what it costs in late slots.

**Wrong guess:** that the margin could go as soon as the takeover had ended. Of 60 drawn full pools, six then broke promise 5 against five. The two that were traced had one or two more late slots 3 ms after the dead server had *restarted*. So a partner must have been down for 25 ms.

**Without a crash, nothing here helps small servers** ([T2400](bugs/T2400-refusals-beside-idle-cores.md)). At twelve carriers a core, a partner's jobs are a fifth to a third of a full slot, and [selling that](margins.md) has lost live twice.

## Kestrel on five servers

`kestrel-busy` and `kestrel-layers` ran with 960 carriers on 5 x 32 cores, for 0.2 s through a crash, on seeds 48211 to 48213. `slowdown: 1.5` is what `ranpool size` charges a server of 32 cores. No slot was late.

| split | ports and link, Gbit/s | slowdown | PRBs refused, % | blank, % | busy |
| --- | --- | --- | --- | --- | --- |
| Layers | 400 and 200 | 1.5 | 0, 0, 0 | 0.08 at most | 24% |
| Every antenna | 800 and 1,000 | 1.5 | 0.03, 0, 0 | 0.02 at most | 34% |
| Every antenna | 400 and 1,200 | 1 | 6.0, 4.9, 6.4 | 0 | 22% |

After the last refit of the prices, the first two rows refused nothing on seeds 59301 to 59303.

**With every antenna, ports of 400 are too slow.** Four survivors each get half of all samples, in 65% of the port. With layers, ports of 200 blanked 9% of the downlink on one seed.

## Contention

`ranpool bench server --sites-per-core 3 --set pool.port_gbps=800` ran on a shared 32-vCPU AMD EPYC, whose topology is hidden.

**The first comparison was unfair.** It read 48%. But a 4-core server's recording has only some thirty bursts, so its jobs cost 9.0 to 11.3 us a carrier-slot by the seed alone. `perf` showed it: the decoder's inner loop, which shares nothing, took 1.7 times as long on 24 cores. The control is now six 4-core servers at once, each on its own seed.

No lock or counter of admission reached 0.5% of the profile. The cost was work that moved between caches, since a large server always has an idle core to take it. These are microseconds a carrier-slot at twelve carriers a core, as medians of 11 or 15 passes by turns.

| | 4 cores: jobs, rounds | 24 cores |
| --- | --- | --- |
| Another core takes a round after 30 us, and any job of over 25 us at once | 10.2, 7.4 | 11.3, 9.4 |
| A round after 110 us | 10.0, 7.1 | 11.3, 8.5 |
| And a job only from a queue of 160 us, or within 250 us of its deadline | 9.3, 7.0 | 10.0, 8.7 |

The code waits 100 us for a round, and uses the 150 us that small jobs already had. A shard keeps the 30 us while it has a backlog, is pressed, has news of a peer or is away from home. Without that, simulated takeovers took 200 to 285 us against 150 to 205. The next table is of that version.

| carriers a core that held, by turns on three seeds | 4 cores, mean of six | 24 cores | ratio |
| --- | --- | --- | --- |
| Before | 15.4, 14.6, 15.2 | 10.8, 11.7, 11.7 | 76% |
| After | 15.1, 16.3, 15.4 | 12.3, 14.0, 12.5 | 83% |
| Later, on three more seeds: before | not run | 14.2, 13.7, 12.9 | 80% |
| The final code, in which 4 cores are as before | 15.5, 17.1, 18.6 | 12.5, 14.2, 17.0 | 85% |

In those last runs a carrier-slot took 20.5 us on 24 cores before, and 17.7 after.

**The aim of 90% is missed.** The large server fails with its cores about 60% busy. Its heaviest site has ten times the mean load on one shard, and a stall of any of 24 cores fails a pass. Which of those binds was not traced.

A whole live pool of 4 x 3 cores showed no gain in three pairs of runs: it was 37, 36 and 35% busy before, and 37, 34 and 38% after. The host's stalls made 108, 36 and 61 of 38,000 slots late before, and 175, 0 and 238 after.

So the waiting is only for servers of eight cores or more, and ends for 4 ms after any news of a peer. The simulator prices no cache, and so shows only its cost: of 200 drawn full pools, 8 broke promise 5 before all of this work, 10 with the changes to admission, and 15 with waiting on every server. The first two sets share only two seeds, so they cannot be told apart. On 4 x 8 full cores, a crash in a surge made one slot late in eight runs, against none.

**What lost**, at 24 cores:

- Idle cores that look at three shards and not at all, or skip the readers' lines, gained nothing, though looking is a tenth of the profile.
- Stealing only within groups of four cores gained 4%, which is within the noise.
- No stealing at all made jobs a quarter cheaper, and lost 4% of the answers.
