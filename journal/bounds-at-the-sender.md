# Bounding the loads that a node cannot refuse

One server admits work that others must bear. Both servers receive the downlink unasked, the standby gets all samples, and the upper node gets all blocks. Those loads were forecast from averages, or not at all.
[T2](bugs/T2-late-in-surges.md), T4, T18 and T907 outlived several rounds of tuning for that reason. All figures here are simulated, and from before the downlink went [to the owner only](downlink-path.md).

## The downlink

| `sim-admit-late-in-a-tdd-surge`, 8 seeds | late slots | PRBs refused | downlink blank | uplink, Mbit/s |
| --- | --- | --- | --- | --- |
| 400 kB a core and slot | 522 | 87% | 52% | 639 |
| A tenth of a core, in packets and bytes | 0 | 79% | 63% | 1,482 |
| **An eighth** | 0 | 80% | 60% | 1,330 |

An eighth is the old bound at the default MTU, so it costs nothing there. A tenth took the blank downlink of `sim-admit-overload-both-ways` from 2.4% to 7.7%.

The guess that this was enough was wrong. Of five late schedules among 1,000 from seed 115000000, it mended one. The uplink of four slots is granted before the downlink beside it comes, so a bound helps only if the time for it is kept.

| late slots on six seeds of schedule | 115000927 | 115000885 | 115000160 |
| --- | --- | --- | --- |
| The bound alone | 275 | 19 | 33 |
| A bound of 4% of a core | 0 | 0 | 6 |
| **An eighth of the host's time kept** | 0 | 0 | 0 |

The tighter bound left up to five times as much downlink blank. With the time kept, one of those 1,000 was late, and it was another: 115000840.
That trial kept an eighth on every host. What landed keeps no more than the port and the carriers could bring, and lends it to hedges.

## The standby's port

| `sim-admit-jumbo-frames-on-thin-ports` | seeds that broke promise 5 | uplink, Mbit/s |
| --- | --- | --- |
| As it was | 13 of 16 | 190 |
| Blocks of half the port | 12 of 16 | 191 |
| Narrower still, and no exception for a first block | 6 of 16 | 133 |
| The same, with a fixed quarter of the port for a host's own sites | 0 of 16 | 119 |
| The standby refuses, counting only grants that it has heard of | 4 of 40 | 171 |
| It also counts plans whose answer it has not heard | 0 of 40 | 158 |
| **The same, and it spares the site that has waited longest** | 1 of 40 | 177 |

A fixed division among owners would hold one busy site to a fraction of an idle port. The standby's answer already reaches the site before the slot ends, so its refusal needs no new round.
The row with no late seed hid a fault. A refused plan counted as a byte or two, so no site was ever the only one, and one drawn pool fell from 56 Mbit/s to 7. The worst of 60 now keeps 58%.

## Unanswered attempts

A site knows at the slot's end that it will send nothing, and now says so. If the checker took that for a refusal, dead or swamped servers would look on time. So reports still count the slot as late. An exception for a slowed link was tried and removed, since the least impairment then excused paused servers. `RanpoolPlansUnanswered` pages in a real pool.

After a fall of the link, the queue drained before the governor's steps had found the rate. Cutting the rate at once mended that, but took the refusals of `sim-admit-link-dips` from 7% to 31%, or to 18% if a recovery undid the cut.
A ceiling of a third above what the link delivered costs 11%. At 1.8 times, five of 12 seeds were late again by over 40 slots.

## The upper node

Its busy time says little, since a thread that batches looks full long before it is. A standing queue does show it, and what is delivered meanwhile is the capacity. The simulator charges upper nodes nothing, so this bound costs nothing there.

## What each costs by itself

Carriers a core are by `ranpool capacity scenarios/capacity.yaml --simulated`, for 0.2 s on one seed with the modelled receiver. Its servers have three cores.

| fix | refusals | carriers a core, held and carried |
| --- | --- | --- |
| The downlink's bound in packets | Fewer, as above, with more downlink blank at a small MTU | |
| The standby's port | 77% to 83% of PRBs in its case | |
| Refusing unanswered attempts | 73% to 74% when the link falls. 5.8% to about 7% when the switch stutters, since blocks are planned again sooner | |
| The ceiling of a slow link | 7% to 11% when the link dips, and about 7% to 8.3% when the switch stutters | |
| Those four together | 1.7% at 112 sites | 29.3 and 42.0 |
| Time kept for the downlink, as in the trial | 13.5% at 112 sites | 23.7 and 37.3 |

The capacity was not searched for each of the first four, or for the draining of the queue for a starved block.
