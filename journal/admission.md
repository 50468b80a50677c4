# Admitting against cores

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

This is the admission of release 0.1.0 (commit fe01d04). [One ledger](one-ledger.md) has replaced it; the failures here are still the ones to test for.

**Problem.** A block must be refused 1.5 ms before its samples exist, and if it is admitted it must be on time even when a partner then
dies. Recent averages cannot do this: the first slot of a surge looks like any other.

## The model

Each admitted block's cost goes in its slot's bucket at once, from a cost table scaled by what such jobs have lately cost. Admission plays
the buckets forward at the rate of the free cores, and grants a block if the backlog would be done in half of the time between the last
sample and the last useful result.

| share of that time | fault search, simulated |
| --- | --- |
| **50%** | no late slot in 8,000 schedules |
| 60% | one schedule with a late slot in the same 8,000; live refusals at 48 sites were no lower (0.52% against 0.35%, one run each) |

## What the model missed

Each of these was found as late slots, most by the fault search's random overloads.

| missed | how it showed | now |
| --- | --- | --- |
| Hedges | Core-bound stadium: 189,000 hedges for 433,000 blocks and 98.8% on time. Late work was repeated by partners, which made them late | Hedges on lateness get only what the next slot can spare, and a hedge for a partner that speaks again is withdrawn: 99.997% |
| A block's packets | Servers of 2 cores were late in a surge's first slots, before the measured overhead had risen | Counted with the block. The next slot's come while it is decoded, so they are a rate taken off the cores |
| The downlink's surge | The same | A rise counts at once |
| The turn | Servers with hundreds of cores: 20 to 50% on time with the cores idle | A second budget, for [packets](#packets) |
| A site's one large block is whole only at the end of the slot | Cores stood idle for half a slot at a surge's start, and the debt showed three slots later | Each site's largest block is taken to arrive last |
| A retry on the server that did not see the first try | It cost twice its estimate, which was learnt from retries that resumed | A retry counts at least as a first try |
| One code block runs on one core | With 1.5 ms a code block, blocks were admitted and missed for ever | Refused |
| The cost of refusing | Live, after one stall, every user had a retry waiting. Plans of 130 blocks filled the turn, grants came late, and nothing was acknowledged for seconds | The site asks only for a few more blocks than it was last granted |

Late schedules fell from about 8% of those with a core overload, to 8 in 6,000 schedules, to 2, and then to none in 10,000. Fresh seeds found 8
more in 20,000, all at small MTUs, until datagrams and the downlink were counted in the turn's budget.

**The site's limit, twice.** It first applied whenever blocks went ungranted, so a site with no pool at all reported refusals that nobody had made.
It now follows only explicit refusals and late grants. Its floor was 12 blocks, and at 54 sites refusing those took a quarter of each server's turns, which kept the
pool in overload for over a second after the surge had ended. It is now 1, with a few more that fade while the site is turned away.

## Large blocks

A second checker found blocks refused for seconds in a pool that was 20% busy. A block that needs most of the window fits only into an empty queue, and
smaller ones never let it empty. The first rule, to lend it the slack when the server is idle, never fired. Now nothing more is granted in a slot in which such a block
has waited and does not fit. With 4 cores and 100 us a code block, where one block had waited 2.9 s, the whole offered load is now carried. A block that cannot fit on one server is still refused for good. Giving such a block all of the slack after 128 refusals
freed the stuck users of a 1-core server, but made 0.14% of slots late on 2 cores, so it was taken out again: the promise comes first.

## Packets

The first budget counted a server's own grants twice over, as if it stood by for as much as it owned, at fixed costs. Four of 10,000 fresh schedules were late
because it stood by for more.

| how a standby could learn its load | cost |
| --- | --- |
| Wait for the standby's consent before each grant | A hop in every slot, and a timeout for a dead standby |
| Measure it | Three slots are granted before the first sample comes |
| **Read it from the plans, and let the owner correct it** | The first slot of a surge can exceed a standby's budget, by half of it for each further owner |

A standby expects what its owners are asked for, less what they last turned away, until each says what it granted. If that is too much, it sends each a max-min fair limit.

The time that this work takes is a line fitted to the measured turns and overhead. When samples then moved out of the turn, the fitted slope fell to about half with no change to the table.
The fit replaced the loop that cut the turn's share: its base follows whatever the slope misses.

Turns that stay 80% full grow to several hundred microseconds, and partners suspect each other. The measure here is ACKs within 150 us of the deadline on carriers of 273 PRBs, in 2,500 overloads.

| most of the turns | such ACKs | PRBs refused, 84 sites on 3 x 4 cores |
| --- | --- | --- |
| 80% | 15 | 0.035% |
| 70% | 8 | 0.18%, with a window that also shrinks |
| 60% | 0 | not run |

A lower limit costs capacity, so it stays at 80% for a passing peak. A surge gets 60%, and the core window shrinks as the turns fill.

## Sharing between servers

Simulated, 4 servers of 3 cores, default traffic, the same six fresh seeds of 1 s.

| PRBs refused, %, and mean core use | 68 sites, 71% | 72, 74% | 76, 77% | 80, 81% |
| --- | --- | --- | --- | --- |
| The owner fills up, and offers what is left over | 0.11 | 0.20 | 0.38 | |
| **It offers before it is full, to standbys that have time to spare** | | | 0.04 | 0.29 |

What was left over often belonged to a standby that was as busy. Servers now tell their partners what they have left after each slot. That news is a slot old and several owners spend it, so
the standby still decides, and a block that it declines goes back to the owner. The first version oscillated, since an owner's own offers lowered the spare time that it heard of.

The second row also has a narrower test for a surge. Two bursts at one site used to count as one, and got a shorter window: a third of all refusals. Now the demand must also have lasted.
That raised bystanders' refusals in the core-bound stadium from 0.29% to 0.35%.

| tried | result |
| --- | --- |
| 56% of the decoding time rather than 50% | Half of the refusals, which is about 2% more sites. Not worth the margin |
| Choosing standbys by the pool's whole load | No difference |

## After a stall

Devices offer their whole backlog at once, and a refused block is planned and counted again in the next slot. So refusals grow with the square of a stall. In the simulator, at 48 sites, a
stall of one server costs under 400 PRBs, one of five sites for 20 ms about 900, and one of the switch for 10 ms about 30,000. The limit for a 30 s run is 104,000. The link is then
over 85% full in most slots in which anything is refused, so no order of serving would save much.

Live it was far worse. Each site had heard nobody for 4 ms, and then followed the first server that it heard, so one or two servers got most of the sites and all of their backlog.

| live, 60 sites, 5 s with 15 stalls of the switch of 6 ms; two runs each | PRBs refused, % | changes of pair |
| --- | --- | --- |
| Before | 9.5 and 4.2 | 2,811 and 2,319 |
| The pair stays while nobody is heard | 0.85 and 0.87 | 81 and 0 |
| And a floor of 32 blocks in the site's limit | 0.78 and 0.79 | 6 and 0 |
| The second row, simulated | 0.92 | 54 |

| tried | result |
| --- | --- |
| Giving the link's share back at once after a first queue | No fewer refusals after a stall. `slow-link.yaml` cannot judge it: it has 0 to 2,300 late slots by the seed, with or without any change here |
| Waiting longer for late plans before dealing the link | No fewer refusals, live or simulated |
| Not reserving cores for a grant that is already too late | No difference |

**Not done.** Reporting a refusal to the MAC later, or barring the cell, would lower the count several times over. But it would carry no more data, and would hide overload from the measure.

## A standing overload

Surges at a few sites were fine, but live runs in which every site asked for too much missed 0.5 to 1% of slots. The simulator showed none: it charged nothing for a refusal, and its
turns had no variance. Live, a copy and its ACK take 350 us at the median and 750 at p99.9, where the timing allows 115. A full queue left too little for that.

Live, 3 s, 90 sites on 3 servers of 3 cores at 5% load, which is about twice what they hold. The share on time is without rig-late slots.

| | on time, % | Gbit/s delivered |
| --- | --- | --- |
| Before | 98.94, 99.23 | 3.9, 4.0 |
| Half of the queue while every slot refuses | 99.80, 99.88 | 4.1, 3.6 |
| And the site's limit grows from what was asked, with a floor of 1 | 99.91, 99.83 | 4.3, 4.0 |
| **A queue of 30%, and only while most sites are refused** | 99.93, 99.92 | |

On 4 servers at 7.5% load, 30% against 50% gave 99.98 to 99.99% against 99.94 to 99.99%, for 3.5% less data.

- **Wrong guess:** that the floor of 4 blocks made the flood of plan entries. Lowering it alone changed nothing. The limit grew by half with each answer, and answers are seven slots old, so it overshot many times.
- **What failed:** shortening the queue whenever anything was refused. In the core-bound stadium that turned away 2.3% of the bystanders' attempts, against 0.37%.

## Running at the brim

On a day when the host was 40% slower, the capacity scenario was 99.3 to 99.7% on time. Servers of two cores showed the same on any day: 84 to 96 sites on four of them broke the promise in half of all runs.
**Wrong guess:** that this was stalls of the host. A trace of each slot's estimate, cost and end showed a sawtooth with no stall in it.

- Admission is six slots ahead of what it learns. While the queue never empties, the errors of those six add up, and on two cores 100 us too many is 115 us late.
- The errors had a cause. Jobs cost 1.16 times the table **and 0.6 us each**, so blocks of 1 or 2 PRBs were underestimated by a quarter and the largest overestimated by 8%. The ratio was also learnt over four slots, in which a few lucky large blocks passed for a cheaper machine.
- The shorter queue hardly engaged. Sites were hiding their demand, and the link was refusing before the cores could.
- Jobs of one slot ran in the order of arrival, so an overrun of 200 us missed 30 small blocks on as many carriers, where it could have missed two large ones.

Live, five seeds of 2 s for each cell, alternating, without rig-late slots. Compare within a column only: the host's speed drifts.

| mean on time, %, and worst run | 84 sites, 4 x 2 | 96, 3 x 2 | 80, 4 x 2 | 92, 4 x 2 |
| --- | --- | --- | --- | --- |
| Before | 99.881, 99.811 | 99.946, 99.889 | | |
| Cheap blocks run and hedged first; a backlog shortens the queue; a ratio for each of three sizes | 99.957, 99.934 | 99.981, 99.966 | 99.951, 99.920 | 99.983, 99.959 |
| **The same with one slower ratio, and a cost for each job** | | | 99.961, 99.950 | 99.986, 99.973 |
| With a second, slow cut of the cores for each late slot | 99.982, 99.959 | 99.970, 99.912 | 99.981, 99.962 | 99.991, 99.983 |

The last row is the safest, and lost: it carried up to 7% less, and one of its five runs at the capacity scenario refused 80%. The chosen row held all five there, against three before.

| tried | result |
| --- | --- |
| A margin of one or two standard deviations of the work in flight, or a flat 10% | No gain that could be told from noise |
| Regaining trust quickly at first and slowly near the top | The same |
| Making refusals cheaper | `perf` puts ranking and funding them at about 1% of a server. The fall in uplink throughput is the downlink's priority: it is 70% of the payload, and the uplink gets what is left |

**What is left.** We took a random server core away for 3 ms, ten times a second. At 70% use that cost nothing (99.99%). At 90% it gave 99.63 to 99.79% before and 99.80 to 99.92% after: partners that are full can save only
the cheap blocks. Keeping a fifth of the cores idle in overload would cure it, and was not chosen.

## The start of a surge

The second checker found about 900 late slots in the first 6 ms of a surge at most sites of a full pool ([finding 12](audit.md)). Plans grew from 300 to 3,000 blocks, and reading and refusing them filled the turns.
A site heard the refusals at once, but told its limit only at the slot's deadline, eight plans later.

Simulated, 96 sites on 4 x 3 cores, a surge of 35 ms, two seeds:

| late slots, and Gbit/s acknowledged in the surge | 56 sites fill | all go to 20% | all fill |
| --- | --- | --- | --- |
| Before | 805, 900; 4.4 | 1,023, 910; 2.9 | 2,156, 2,847; 3.1 |
| A small block's packets counted at twice the cost | 861, 895; 4.0 | 860, 965; 2.6 | 2,271, 2,583; 3.0 |
| The time to read a flood comes off the budget | 281, 446; 4.4 | 154, 88; 3.4 | 1,966, 2,516; 2.6 |
| The limit is told as soon as a plan is answered | 5, 531; 5.8 | 496, 939; 3.7 | 1,338, 2,645; 3.4 |
| That, with 8 blocks of grace in place of 32 | 0, 0; 6.6 | 0, 0; 5.6 | 1,113, 909; 4.7 |
| **All three of the last** | 0, 0; 6.5 | 0, 0; 5.6 | 405, 437; 5.0 |

Live, the first column went from about 1,000 late slots to none, on three seeds. On a slower day it came back, with 160 to 800, and the second checker found it again (finding 14).
**Wrong guess:** that the simulator had cleared the second row. Its turns charge less for a block than live ones do. The table still counted mostly bytes, which had left the turn, and only its scale is learnt.
So it was right for the usual mix of sizes, and half of the truth for a surge's small blocks.

Live, eight surges of 6 ms in 2.5 s, at 23 to 84 of 96 sites, without rig-late slots:

| a block costs as much as | runs | on time over the run, % | surges under 95% on time |
| --- | --- | --- | --- |
| 1.4 kB, as before | 3 | 99.76 to 99.82 | 8 of 24 |
| 3.1 kB | 3 | 99.87 to 99.995 | 4 of 24 |
| 5.5 kB | 6 | 99.96 to 99.996 | 1 of 48 |
| 8.6 kB | 3 | 99.96 to 99.997 | 1 of 24 |
| **6 kB, with the whole table scaled down**, on a host that had become 10% slower | 3 | 99.95 to 99.97 | 3 of 24 |

Raising the block's weight alone made a starting server refuse for 20 ms, until it had learnt the scale.

If every carrier of a full pool fills in the same slot, the first plan alone is too much. A limit on how fast a site's plans may grow would cure that, but would also refuse ordinary bursts of small blocks. It was not built.

## What is left

Searches in which every schedule is an overload, with the draw changed for the purpose:

| broke promise 5 | before | with the packet budget, same costs and seeds | now, with cheaper turns, on fresh seeds |
| --- | --- | --- | --- |
| 2 to 8 cores a server | 5 of 3,000 | 4 of 12,000 | 0 of 4,000 |
| 1 core | 9 of 1,000 | 2 of 6,000 | 1 of 4,000 |

With the MTU always 1500, 1 of the 6,000 used while fixing still fails. It has a network core and copied soft bits.

Twelve simulated soaks of 3 s on servers of one core had late slots within their surges in ten before, and in one now: 99.84%, when one of three servers was paused while another drained.
