# How much of its cores a lasting load may use

**Problem.** Under `DDDSU` the pool refused blocks while its cores were half idle. The aim was cores 65% busy at the largest carried size, with promise 5 kept.

**Decision.** A lasting load has a *sprint*, and encoding follows decoding. The reserves for a crash stay. **The aim is not met:** a simulated pool is carried at about 56% busy. Selling the rest gave 64% in the simulator, and broke promise 5 live.

A model measured all of this on the busy hour, on 4 servers of 2 cores. The live host was a shared virtual Xeon, on which jobs took 3 to 4.4 times their table. It carried under 3 carriers a core, so its live figures are of an overloaded pool, whose widest block is a third of a window's work.

## The sprint

The rates keep 14% of the cores and 8% of the window back, so that errors of estimate die away. Under TDD the idle time after the window does that too. So a slot that such a rest follows may use that time, once its windows have been over 30% full for about 100 ms.
Sites without tokens have no part in it, and a surge ends it. Mixed carriers have it while the other slots of a period bring less uplink together than the fullest one.

These are the prototype's figures, simulated on one seed.

| | carried a core | Mbit/s a carrier at 13 |
| --- | --- | --- |
| before | 9 | 14.4 |
| with the sprint | 11 | 15.7 |
| and encoding after decoding | 13 | 16.0 |
| and a surge ends the sprint | 11 | 15.3 |

Without the last step, a surge with a crash on a full pool broke promise 5 in 11 of 60 runs, against 3 with no sprint. Live, the prototype's equalised layers carried 15 a core against 14. Always sending the early pass gained nothing there, and hedging 200 us later was worse.

## Why blocks are refused

A temporary trace wrote each term of the test at each refusal, beside what the cores then did.

| the term that refused, by work | live, 3 a core | simulated, 5 a core at `slowdown: 2` |
| --- | --- | --- |
| A partner's jobs, if it were lost | 72% | 65% |
| Doing the largest block again, if this server were lost | 17% | 28% |
| The half of a partner that this server may fill | 11% | 8% |

In that live run 43% of the planned PRBs were refused. Yet the last result of a shard's median slot came at 35% of the window. The 90th percentile was 58%, and the 99th 84%. So the median slot wastes its reserve, and the slowest need it with no crash at all.
The slots that ended late were full ones whose jobs ran 1.3 times as long as the last 128 slots had led the host to expect. The servers with the most sites also had a sprint for only a quarter to a half of the time, since their load passed for a surge.

## Which blocks wait

The first guess was that one wide block is refused again and again. It is not. At 9.5 a core and `slowdown: 1.3`, with 9% of PRBs refused, 4,942 of 5,356 wide blocks were never refused, 361 once and 53 more often. Narrow blocks were refused once in a thousand.
No block took 25 ms from its first attempt, though the slowest delivery took 175 ms. The wait is in the devices of the few carriers whose uplink slots are 50 to 60% full, where a refused wide block costs the whole carrier a slot.
With no admission at all, 6 a core at `slowdown: 2` had a 99th percentile of 22 to 27 ms, with the cores 58 to 61% busy and 1% of slots late. So that limit of 30 ms leaves little room for refusals.

Other orders among sites with tokens were simulated, on three seeds each. The figures are the delivery's 99th percentile in ms.

| order | 5.5 a core, `slowdown: 2` | 9 a core, 1.9 | 9.5 a core, 1.9 |
| --- | --- | --- | --- |
| By the site's use of its share (kept) | 42, 64, 67 | 75, 73, 61 | 106, 210, 288 |
| The oldest first | 39, 65, 73 | | |
| The oldest, and then the smallest | 39, 65, 68 | | |
| The smallest first | 46, 66, 71 | | |
| Narrow blocks, the oldest, and then the busiest site | 34, 57, 42 | 72, 97, 57 | 94, 206, 252 |
| Narrow blocks, and then the busiest carrier | | | 205, 181, 282 |
| Narrow blocks, and then the widest | | 71, 63, 56 | |

None moved a size from failed to carried, and those that gain a little put a surging site first until its tokens run out. So the order stayed.

## The price of each reserve

Simulated at 6 a core and `slowdown: 2`, on two seeds. Each reserve hides the other, so neither gains much by itself.

| | Mbit/s a carrier | delivery p99, ms | busy |
| --- | --- | --- | --- |
| Both reserves | 15.9, 15.9 | 130, 56 | 56, 56% |
| None for a partner's jobs | 16.0, 16.0 | 114, 53 | 57, 56% |
| None for the largest block | 16.1, 16.1 | 111, 44 | 57, 57% |
| Neither, but still the time for noticing a crash | 17.2, 16.7 | 36, 28 | 61, 58% |
| No admission | 17.2, 16.7 | 27, 22 | 61, 58%, and 1.4 and 0.9% late |

| reserve | its part of a full window's work (simulated) | why it stays |
| --- | --- | --- |
| A partner's jobs | 25%, before standbys were evened out | Without both, ten crashes made 0 to 6 slots late, against 0 or 1. A short surge cannot afford one |
| The largest block again | 12% | the same |
| Noticing a crash | 200 us of 1,810 | It is not added to a partner's jobs |
| The poll loops' rounds | 8% of the window | A result needs a round before it is copied |
| Receiving a surge of the downlink | 3% | Nothing can refuse it |

## What lost

- **Selling both reserves.** Simulated, 9.5 a core was then carried at 64% busy, with a 99th percentile of 24 ms against 57. Live it delivered the same 327 Mbit/s, and 99.56% of slots were on time against 99.95% (one run each).
- **Selling a part** (`paths/fuller_sprint.patch`). The sprint kept nothing for repair after a crash, and the largest block shared the time for errors. Simulated, an overloaded pool delivered 3 to 6% more.
  Live, it first delivered 17 and 20% more, since lone close calls were being ignored too, and broke promise 5 in all three runs. With [those of slow jobs counted again](stalls.md), it delivered 314, 325 and 316 Mbit/s against 299, 316 and 334. It broke promise 5 in three runs of three, against one.
- **Selling them against a budget of late slots** was designed and not built. A surge is judged by itself, and a server cannot see one at other servers' sites.

So the reserve for a crash is also the reserve for a noisy host. What would raise the share is less variance: more carriers to a server, and cheaper wide blocks.
