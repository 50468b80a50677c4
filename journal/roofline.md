# The roofline of a carrier-slot

Carriers a core = the share of the cores that can be used x 500 us / the cost of a carrier-slot.

**Problem.** In 0.7.1 a carrier-slot of `busy-hour.yaml` cost about 44 us on Zen 5 and 65 to 80 on Zen 3, against floors of about 8 and 13 to 16. The pool refused with its cores half idle. The aims were 0.55 of that cost, and twice the carriers with the cores 65% busy. [An earlier entry](roofline-of-0.7.md) has the attempts before this one.

**Result.** The pool carries 4, 5 and 5 carriers a core where 0.7.1 carries 2, 2 and 3. A carrier-slot costs 0.60 to 0.76 of 0.7.1's, and the cores are about 45% busy at the largest carried size. **So the aims for the cost and for the cores were missed, and the carriers doubled on two seeds of three.**
**Some of the saving is moved, not made.** With [zero-copy memif](zero-copy.md) the rig's switch copies the frames, which was 8 us of a server's 76 on Emerald Rapids. A server with a real card never paid for that. Of the 17 to 33 us that are saved, perhaps a third is this (est).

Models measured all of this on virtual machines. Floors are arithmetic, and (est) marks an estimate.

## The release, by turns with 0.7.1

This is e5f1e3c0 against c7d5c6e6, in three sweeps each by turns, on one otherwise idle 32-vCPU AMD EPYC without AVX-512. Each run took 3 s at true time on 4 servers of 3 cores over DPDK, with a fresh seed.

| carriers a core | 0.7.1: carried | us | refused, % | 0.8.0: carried | us | refused, % |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 3 | 63, 72, 58 | 0, 4, 1 | 3 | 45, 44, 41 | 0, 0, 0 |
| 3 | 3 | 64, 67, 66 | 7, 11, 8 | 3 | 45, 46, 43 | 0, 0, 0 |
| 4 | 0 | 60, 64, 62 | 25, 43, 28 | 3 | 44, 48, 47 | 0, 0, 0 |
| 5 | 0 | 54, 54, 54 | 44, 49, 41 | 3 | 42, 47, 46 | 0, 2, 5 |
| 6 | 0 | 47, 48, 46 | 50, 54, 51 | 0 | 45, 46, 46 | 18, 21, 28 |
| 5, `radio` | 3 | 49, 42, 43 | 9, 0, 1 | 3 | 34, 39, 31 | 0, 0, 0 |
| 6, `radio` | 1 | 48, 45, 45 | 33, 17, 7 | 3 | 30, 36, 32 | 0, 0, 0 |
| 7, `radio` | 0 | 41, 42, 41 | 38, 32, 27 | 3 | 30, 37, 31 | 0, 2, 0 |
| 8, `radio` | 0 | 37, 38, 37 | 37, 37, 33 | 2 | 33, 36, 30 | 1, 17, 0 |

So 0.7.1 carried 3, 3 and 3, and this release 5, 5 and 5. With `radio`, which **moves** the equaliser to the sites, they carried 5, 5 and 6, and 8, 7 and 8. No larger size was tried there.
This host was quieter than the earlier ones, which gave 2 or 3 against 4 or 5. The last changes to the cost saved only 1 to 2%, so the step from 4 to 5 is the host's. **The goal of 20 is missed by four times.**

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

### With layers, groups and the later admission

These are of 80aaa075, by turns with 0.7.1 on a quiet Zen 3, on seeds from 930100 that nobody had tuned to. `ranpool doctor` saw 0.1 to 0.8 stalls of over 300 us a second on a core. Each entry is the most carriers a core that a round carried, and the us of a carrier-slot there.

| pool | 0.7.1, every antenna | now, every antenna | now, layers |
| --- | --- | --- | --- |
| 4 servers of 3 cores | 3, 2, 3 at 62, 76, 62 | 4, 5, 5 at 55, 46, 45 | 7, 8, 8 at 39, 35, 32. No more was tried |
| 4 servers of 2 cores | 2, 3, 3 at 55, 51, 51 | not played | 6, 8, 8 at 32, 33, 32. Only 6, 8 and 10 were tried |

**So layers carry about three times what 0.7.1 does with every antenna, and the aim was four.** With every antenna nothing was gained on the table above. The site's equalising is work that has moved, and the rig's [choice of cores](what-refuses.md#two-threads-of-one-core) is better than 0.7.1's.

Three more rounds played c721f521 on seeds from 940100, with 0.2 to 2.7 such stalls. On 12 cores, 0.7.1 carried 2, 2 and 3, and this **4, 4 and 4**. With layers it carried under 7, 8 and 8, and never 9. Three peak cells kept the five promises in each round, refused under 0.5%, and delivered 594 to 626 Mbit/s. Two runs were held, and the third had 0.37% of its slots rig-late. 0.7.1 refused 49 to 57% of them, and broke promise 5 each time.

Twelve peak cells on 12 cores are an overload for both. They delivered 1,074, 1,683 and 1,404 Mbit/s against 581, 922 and 919, and blanked 7 to 10% against 14 to 27%. 97.3, 97.2 and 94.9% of their slots were on time, against 93.9, 96.3 and 96.3%. Both broke promise 5 in each run.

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

### Cold tables

[A profile by instruction](where-the-time-goes.md#by-instruction) found no hot arithmetic to remove, but many first loads of the PHY's tables. Each size of block has tables of its own, which have left the cache when the next such block comes. They are now asked for a step ahead, and every result is the same, bit for bit.
**Together these changes save 1 to 2% of a carrier-slot. That will not show in the carriers a core, and no live run measured it.**

These are duels on a Zen 4 with a load average of 70 to 140 on its 32 vCPUs. Cache misses cost more there than on a quiet host, so the gain there is probably smaller. Two equal builds read 1.019, so a duel alone could not resolve one change.
Each change was therefore judged by `perf`'s samples of the functions that it touches, in four duels at once, as a share of the whole server.

| change | gain by itself, with AVX2 | with AVX-512, from the joint duel |
| --- | --- | --- |
| The scrambler's table is fetched before a block is encoded or estimated | 0.8% | 0.9% |
| The channel's modes are fetched while the timing is found, and four modes lie together | 0.6%. The layout alone gained nothing | 0.4% |
| The decoder fetches priming's routes first, and the others while it primes | 0.2 to 0.5% | 0.4% |
| Folding the counters no longer compares the end of each one's help text | 0.25% | 0.25% |

| load | the cost with all four, in four duels |
| --- | --- |
| Busy hour, 3 a core, AVX2 | 0.987, 0.995, 0.982, 0.984 |
| The same with AVX-512 | 0.998, 0.976, 0.989, 0.974 |
| Not tuned to: TDL-A30 at 10 Hz on another seed, AVX2 | 0.970, 0.987, 0.989, 0.973 |
| Not tuned to: `capacity.yaml`, 6 a core, AVX2 | 0.990, 0.982, 0.986, 0.990 |
| Not tuned to: peak cells, 1 a core, AVX2 | 0.993, 1.003, 0.997, 0.990. **No gain** |

Both builds refused, or were late with, a fifth of their answers or more in their worst pass of most duels.

Six more such changes lost, judged by their own functions in builds that had several. All but the first are in `paths/more_prefetches.patch`.

| tried | result |
| --- | --- |
| More lines of the decoder's routes, all in the one early burst | 0.16% worse. The waits stayed, probably since the burst's last lines are dropped |
| A subkey's bucket also points at its GMAC key, so that two misses overlap | 0.2% less in the sealer, and no gain in the whole check |
| The gathering pass asks for the lines that it will write | nothing |
| The encoder asks for the lines of its planes | nothing |
| The encoder fetches only the edges that its rows use | 0.15% less in the parity, and 0.11% more before it |
| The next carrier's submission is fetched, 1 kB for each block encoded | The check was no faster |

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
Of the cost, the protocol and the keyed check are 24 us against a floor of 4. I took a batch of a site's small blocks for the next step, but [a later profile](what-refuses.md#not-built) put its gain at 6%. With layers, sending each block as soon as it is equalised would give a tenth more of the window.
