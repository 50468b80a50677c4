# One command for the prices

**Problem.** Admission, the simulator and `ranpool size` had about 50 costs in five files. Each was fitted by hand, on hosts that are gone. Admission learns one scale for all jobs, so it needs the right proportions, and those change with every gain in speed. The terms for equalised layers were guesses.

**Decision.** The tables stay as they were in 0.7.1, and define the *reference server*. `src/base/prices.cpp` has eleven factors, each the cost of one kind of work against that release. `bench/prices/fit.py` writes them.

| option | why not, or what it gave |
| --- | --- |
| Measure nanoseconds on the host at hand | The reference server would change with each fit, and with it every simulated figure |
| Ratios to a fixed kernel | A kernel runs from the cache, and most of a server's time outside the PHY is misses. Not built |
| Least squares for each term of the tables | It needs a benchmark inside each stage, and the stages were being rewritten. Not built |
| Duels with 0.7.1, with a workload for each factor (chosen) | Both builds share one CPU, so a loaded host will do. Two fits of nearly the same build differed by at most 4% in a ratio of jobs |

**The simulator's factors are not the measured ratios.** It sees some savings by itself, such as fewer datagrams and rounds, and would count those twice. So the command moves each factor until the two builds' simulators differ as their real servers did.
That once made a block dearer than in 0.7.1, to make up for its cheaper samples. Admission counts no datagrams, so it has its own factor for a block, as measured.

The workloads run with no admission. With it, a slow host refused up to all of the old build's blocks, which then cost nothing.

## The first fit

It was made on a loaded virtual Xeon with AVX-512. Times are us a carrier-slot, for 0.7.1 and then for this build.

| workload | jobs | the rest | factors |
| --- | --- | --- | --- |
| Nearly idle | 5.0, 4.6 | 12.4, 10.3 | A round 1.16, since the simulator sees that there are fewer |
| Narrow blocks | 38.2, 31.2 | 29.3, 21.8 | Their jobs 0.76. A block's packets 0.68, and 1.13 in the simulator |
| Wide, one antenna | 22.1, 21.6 | 15.6, 12.5 | 0.97 |
| Wide, four antennas | 44.4, 39.6 | 24.3, 16.2 | 0.88. Samples 0.5 |
| Two layers | 28.8, 29.0 | 16.9, 13.7 | 1.02 |
| Equalised | 27.0, 25.9 | 16.1, 12.6 | 0.95 |
| Downlink | 12.6, 13.1 | 16.3, 12.0 | Encoding 1.07, which now includes the keyed check. Its packets 0.5 |

Live at 3.5 a core, an overloaded pool delivered 399 and 407 Mbit/s with these, against 358 and 362. Of its slots 99.82 and 99.69% were on time, against 99.86% twice, so all four runs broke promise 5 on that noisy host. That was before the last two changes below, which give some of the gain back.

- **A workload must not fill the core.** With more narrow blocks 0.7.1 dropped jobs, and the new build's seemed to cost 1.17 of them. The command now stops if a core is nearly full.
- **No factor goes under 0.5.** At 0.35 for samples, a live server's unbooked time doubled.
- **Admission keeps the kernel's part.** It cannot tell its transport. With packets at 0.5 throughout, a simulated surge with a crash on UDP was late.
- **The bound on submissions takes no price.** It would have risen by 43%, just as the owner alone had begun to get all of it.

## A fuller shard

`sim-admit-owners-overbook-a-shard` had been late on 3 of 8 seeds since about the time that the downlink became parcels, and with these prices on 6. Its shards were behind before the crash.

| change | late, of 8 seeds | uplink, Gbit/s |
| --- | --- | --- |
| None | 6 | 4.4 to 5.7 |
| Every close call counts | 6 | 4.4 to 5.7 |
| A standby takes back the grants of sites with no backlog too | 3 | 3.7 to 5.6 |
| Any refused wide blocks lower a site's credit, as they did | 2 | 5.3 to 5.8 |
| Half the bound on submissions | 0 | 5.7 to 6.2 |
| 68% of a shard's core is handed out, and not 77 (chosen) | 0 | 5.2 to 5.9 |

Halving the bound would cost the downlink at every load. A shard's own test refused almost nothing in the live busy hour, so its margin is cheaper. The figure was chosen on this case, and no other was tried.

## What it does not see

- The duel has one core and no driver. So it misses what crosses between cores, and the kernel's part of UDP keeps its old cost.
- It says nothing of the shares of the estimate, the demapper and the decoder within a block.
- A host with other vectors gives other ratios. Admission's own scale takes up the mean of that.
