# The roofline of a carrier-slot

Carriers a core = the share of the cores that can be used x 500 us / the cost of a carrier-slot.

**Problem.** In 0.7.1 a carrier-slot of `busy-hour.yaml` cost about 44 us on Zen 5 and 65 to 80 on Zen 3, against floors of about 8 and 13 to 16. The pool refused with its cores half idle. The aims were 0.55 of that cost, and twice the carriers with the cores 65% busy. [An earlier entry](roofline-of-0.7.md) has the attempts before this one.

**Result.** The pool carries 4, 5 and 5 carriers a core where 0.7.1 carries 2, 2 and 3. A carrier-slot costs 0.60 to 0.76 of 0.7.1's, and the cores are about 45% busy at the largest carried size. **So the aims for the cost and for the cores were missed, and the carriers doubled on two seeds of three.**
**Some of the saving is moved, not made.** With [zero-copy memif](zero-copy.md) the rig's switch copies the frames, which was 8 us of a server's 76 on Emerald Rapids. A server with a real card never paid for that. Of the 17 to 33 us that are saved, perhaps a third is this (est).

Models measured all of this on virtual machines. Floors are arithmetic, and (est) marks an estimate.

## By turns with 0.7.1

These are live runs of 3 s at true time on 4 servers of 3 cores, on otherwise idle 32-vCPU AMD EPYCs without AVX-512. Each cell has three seeds. The sweep and the peak cells played 64a3226b, and the rest 56c3924f. `ranpool doctor` saw 0.1 to 0.6 stalls of over 300 us a second on a core in the former, and 0.3 to 2.4 in the latter.

| carriers a core | 0.7.1: carried | us | refused, % | now: carried | us | refused, % |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 3 | 71, 70, 67 | 1, 2, 1 | | | |
| 3 | 1 | 75, 73, 67 | 34, 18, 7 | 3 | 49, 53, 49 | 0, 0, 0 |
| 4 | 0 | 65, 65, 63 | 49, 43, 41 | 3 | 56, 49, 45 | 3, 1, 0 |
| 5 | | | | 2 | 53, 46, 44 | 19, 7, 3 |
| 6 | | | | 0 | 46, 43, 45 | 39, 11, 25 |

With `fronthaul.driver=card` it also carried 4, 5 and 5, and 4 a core cost 50, 46 and 42 us. The prototype that this work began from carried 4, 5 and 3 on another such host, where 0.7.1 carried 3, 2 and 3, at 0.82 to 0.95 of the cost at 3 a core.

| load | 0.7.1, us | now, us | ratio | aim | |
| --- | --- | --- | --- | --- | --- |
| Busy hour, 2 a core | 79, 82, 75 | 57, 49, 57 | 0.72, 0.60, 0.76 | 0.55 | |
| The same on real UDP packets | 120, 128, 115 | 103, 94, 99 | 0.86, 0.74, 0.86 | 0.7 | Carried three times, against none |
| TDL-A30 at 10 Hz, 2 a core | 78, 73, 71 | 55, 48, 54 | 0.71, 0.66, 0.76 | 0.65 | 0.7.1 refused 8 to 25%, and this none |
| Two layers each way, 2 a core | 99, 96, 92 | 90, 72, 86 | 0.91, 0.75, 0.93 | 0.65 | 38 to 45% refused, against 3 to 25% now |
| `capacity.yaml` on DPDK, 12 a core | 28, 28, 26 | 28, 25, 26 | 1.00, 0.87, 0.99 | 0.65 | Each was carried once. **No gain** |
| `peak-cells.yaml` | 209, 224, 194 | 169, 170, 163 | 0.81, 0.76, 0.84 | 0.65 | Neither keeps promise 5. See below |

An overloaded pool does less for its time, so a row with many refusals flatters the side that refuses.

- **Through a kill at the peak,** 0.7.1 carried 2 a core three times, and this 3. That is 1.5 times, against an aim of 2. One run at 4 a core had only 98.0% of its slots on time, and was not traced.
- **Peak cells** deliver 786, 1,237 and 1,043 Mbit/s against 614, 330 and 667, and blank 8 to 10% of the downlink against 41 to 53%. But **only 87 to 92% of their slots are on time, against 95 to 99%.** That counts rig-late slots, and was not traced.
- **Equalised layers** were played only at 8 and 10 a core on 4 x 2 cores, and neither was carried. At 8 they cost 37 us. The old `radio` carried 5 in two runs of three, at 45 to 51 us.
- **Takeovers** in `crashes.yaml` on DPDK: 48, 48 and 45 of 50 took at most 300 us, against 26, 24 and 29. The medians are 244 to 250 us, against 292 to 305. But **21 of 2,405 soft buffers were lost, against none of 2,041.** That costs a retransmission and no data. [The one such kill that was traced](takeover.md) followed a victim's return.
- **The rig** had 0.19, 0.004 and 0.09% of slots rig-late with 160 carriers on 24 CPUs, the second with the card. That shows nothing: the pool's 8 cores refused so much that only 19 to 26% of the uplink was played.
- **On a noisy host,** with 7 to 22 long stalls a second, neither program carried 2 a core reliably: 0.7.1 once in three, and this never. This blanked 0.9 to 2.6% of the downlink, and 0.7.1 0.2 to 7%. The cost was 0.70 to 0.79.

### A surge with a crash

Two of 12 busy sites surge fivefold for 1 s, at 4 carriers a core, and the busiest server is killed in it. The *case* is 36 light FDD sites on UDP and 8 cores, of which five go to full load twice, with a kill in the second surge.

| host | | promise 5 kept | the other sites' attempts refused, % |
| --- | --- | --- | --- |
| 0.1 to 1.3 long stalls a second | now | 8 of 10 | 4, 4, 19, 7, 12, 7, 13, 6, 3, 3 |
| | 0.7.1, at the same size | 3 of 3 | 33, 37, 27 |
| | the case, now | 4 of 10, and 99.73 to 100% on time | 77 to 90 |
| | the case, 0.7.1 | 3 of 3, on seeds that this keeps too | 79 to 89 |
| 7 to 26 | now | 0 of 10 | 11 to 39, median 22 |
| | now, with [every close call counted](stalls.md) | 0 of 10 | 18 to 36, median 31 |
| | 0.7.1, with one of 7 sites surging | 2 of 10 | 21 to 44 |
| | the case: now; with every close call; 0.7.1 | 1, 0 and 0 of 10 | |

The aims were 9 of 10, and under 5%. The second set was played to learn whether the case had become worse than in 0.7.1. That host was too noisy to tell, so **it is still unknown**.

## Each stage

These are microseconds a carrier-slot at 4 a core on such an EPYC, by `bench/phases/phases.py`, in one quiet run each. *Midway* is a3e42479, before the last changes to the runtime and the prices. No quiet profile of the final programs was taken. [The phases](where-the-time-goes.md) have a noisy one.

| stage | the prototype | midway | floor there (est) |
| --- | --- | --- | --- |
| The decoder's rows | 12.4 | 11.8 | 3.7 |
| The rest of the receiver: half of it is estimating and equalising | 14.9 | 14.8 | 3.4 |
| The encoder | 3.6 | 3.2 | 0.7 |
| The keyed check, with gathering | 5.5 | 6.2 | 2.3 |
| The driver and copies | 5.1 | 2.8 | 1.0 |
| The protocol, and what has no name | 20.6 | 17.5 | 2 |
| **All, by the servers' counters** | **62.4** | **56.8** | **13** |

The later run refused 4% and the earlier 13%, so it decoded more. The protocol still has no peak: a block takes about 15,000 instructions on its two servers.

## Each change by itself

A *duel* is `bench/duel/duel.py`, and gives a share of the whole server's time. Rows without a host are of a loaded Emerald Rapids.

| change | gain by itself | instrument |
| --- | --- | --- |
| [Each run of samples has its own tag](parcels.md), and its job checks it | 0.926 | duel, Zen 5 |
| One pass checks and gathers | 0.976 | duel, Zen 5 |
| [The downlink goes to the owner only](downlink-path.md) | 0.980 | duel, Zen 5 |
| No look at the soft state for each plan entry | 0.986 | duel, Zen 5 |
| Submissions are parcels, and a light slot is sent at once | about 1 us. The whole server showed nothing | `perf`, live |
| [One estimator, and an equaliser that reads packed bytes](one-estimator.md) | the front end takes 0.72 to 0.80, and 0.87 to 0.95 with two layers. One antenna on a fading channel takes **1.02 to 1.11** | replay |
| [The encoder has its largest graph compiled in](encoder.md) | wide blocks take 0.82 with AVX2, and 0.75 with AVX-512 | replay |
| [A code block may end after any core row](decoder-ending.md) | wide blocks take 0.96 to 0.97 | replay |
| [Timers only for slots with work](rounds-and-blocks.md) | idle rounds fall from 2.1 to 0.7 a slot. The duel shows nothing | live |
| A log for held blocks, and a tighter attempt | 0.986, timed together | duel |
| Rounds 25 us apart in a late slot | the last verdict is 64 to 141 us sooner | simulated |
| **Moved to the rig:** [zero-copy memif](zero-copy.md) | 75.9 to 67.6 us, and the switch takes 7 us more | live, one run each |
| [Samples are sent at the link's rate](early-samples.md) | the p99 verdict is 81 us sooner at 6 a core, and no sooner at 8 | simulated |
| [A lasting load uses the margins](margins.md); encoding follows decoding; a surge ends that | 9 to 11, 13 and 11 carriers a core | simulated, one seed |
| [A surge is judged against the usual demand](surges.md) | 14.5 to 15.5 Mbit/s a carrier | simulated |
| [Standbys are even](placement.md) | 0.5% of the lasting load. The other sites lose 5.3% in a surge, and not 7.4% | simulated |
| A steadier credit | they lose 3.7%, and not 5.3% | simulated |
| Less of the crash's reserve is sold | **costs** one carrier a core of 11. Late crashes fall from 15 to 7 of 123, and 0.7.1 has 5 | simulated |
| [A stall holds no cores back](stalls.md) | 6% more uplink, and **99.32% on time against 99.63%** | simulated, one seed |
| [Fitted prices](prices.md) | 12% more uplink in an overload, before two corrections that lowered it | live |
| [A silence counts from the last arrival](takeover.md), and a takeover comes first | 46 of 50 within 300 us, against 39 of 60 | live |

## What lost

| tried | result |
| --- | --- |
| [A rewrite of admission's test](admission-rewrite.md), and [selling the crash's reserves](margins.md#what-lost) | Both won in the simulator, and lost live |
| Seven other orders of admission | No size became carried. The blocks that wait longest do so in the devices of a few busy carriers |
| [The widest block first](early-samples.md) | The p99 verdict was 7 to 80 us later |
| [Hedges just in time](rounds-and-blocks.md#what-lost) | Nothing. About 1% of blocks or fewer are hedged |
| [Bit flipping, peeling and sparse rows](decoder-ending.md) | None beat a last iteration |

Runs of code blocks on one core, and encoding into frames, were estimated at 0.1 and 1.2 us and not built. The UDP transport was [looked at](udp-trains.md), and not changed.

## Wrong guesses

- That hedges are why a saving shrinks as the pool fills. They are too few. The cause is still unknown, but for this: a full pool stays about half busy by refusing, so its cost says little.
- That earlier samples would widen the window by as much. The last samples now leave at 291 us and not 503, yet the last verdict of a full pool is no sooner.
- That the decoder had a cheap half to give. Its rows are a fifth of the server, and took 3% less.

## The Zen 5 machine

A model measured these for the floors, on a shared virtual machine.

| | |
| --- | --- |
| 512-bit operations a cycle | 4 of min, max, xor or blend; 2 of saturating add, compare, shuffle, FMA or VNNI. Latency 2, and 8 through a mask |
| Loads and stores a cycle | 2 aligned loads or 1 unaligned; 1 store |
| A line that another core wrote | 31 ns in one CCD, and 132 across. The vCPUs float over about 12 |
| Reading | 39 GB/s near, and 16 far or from memory |
| Overwriting lines that a far core has read | 8 GB/s, or 30 with streaming stores |
| Software prefetch | most of a burst seems to be dropped. Four lines in each 100 ns hide the whole wait |
| GMAC | 33 GB/s, and 10 ns |
| Cold memory, from one core | 15 GB/s, and 290 ns a line. 256 kB of state has left L2 after 2 ms |

## What to try next

The reserves hold the share of the cores near a half: a partner's jobs take 25% of the window, the largest block again 12%, and rounds 8% (simulated). Larger pools make the first smaller, so more servers should carry more a core than these four.
Of the cost, the protocol and the keyed check are 24 us against a floor of 4. Most of that is for each block, and the typical block has 3 PRBs. So a site's small blocks should be handled as one batch, from plan to confirmation.
