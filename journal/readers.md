# Readers: a large site's packets on several cores

**Problem.** All of a site's packets were work for its [shard](shards.md), which is on one core at a time. A site of 12 full carriers was 43% refused on 96 idle cores.

Figures are simulated, from one seed each, unless they say live. **No run at true time has shown the gain yet.**

## What bound

With `pool.policy: fifo` every case held, so admission refused before the core was full. But the large site's verdicts then took 1,533 us at the 99th percentile, which leaves little for a crash.
In a live profile of three full cells on real UDP packets, stretched ten times on a loaded host, the kernel's copy took 2.7% of all samples and the keyed check 1.7%. No function of the protocol took over 0.4%.
So the largest part needs none of the site's state.

| option | why not, or why |
| --- | --- |
| Split a site by carrier | It alone has no ceiling. But plans, grants, marks and the site's link would each need merging. Not built |
| More queues for a shard, chosen by the site | It changes the protocol, and a site cannot know that its neighbour surges. Not built |
| Share only a round's keyed checks | The kernel's copy stays, and the round waits for other cores. Not built |
| Verify samples in the decoding job | Forged headers would change state. Not built |
| **Other cores receive from the same queue, and verify** | No protocol change, and it starts and stops with the load |

A wide block's channel estimate [was not split](decode-cost.md). By the table it is 29 us for 273 PRBs with two layers on four antennas.

## What each step gains

PRBs refused, in %. The first row is from an earlier state of the cores' admission and of the link's pacing than the last.

| | one large site | shard's neighbour | three sectors, MTU 1500 | peak cells, one site |
| --- | --- | --- | --- | --- |
| before | 43 | 22 | 46 | 19 |
| readers, and a shard books only its own part | 39 | 0.05 | 14 | 0, with 1% blank |
| and half of a partner's shard is kept only if it has other sites | 0 | 0 | 0 | 0 |

Readers alone, under `fifo`, took the large site's 99th percentile from 1,533 to 917 us, and the three sectors' from 979 to 863 for 9% more core time. The last step was not played without readers.

**Wrong guess:** that spreading would be enough. The ledger kept half of every partner's shard for that partner's own sites, even where it had none.

Forty drawn overloads of large sites, each with a crash, delivered from 5% less to 2.7 times as much uplink. The losses were on 2 and 4 cores, and the downlink fell by up to 14% where the uplink grew.
One had a late slot. On ten more seeds that network was late in 3, and in 5 without readers. Of 200 drawn surges one was late, seed 8180073, and none without readers.
These are from before the last change below.

## What was changed on the way

- Bursts were first handed in strictly in order. A stalled reader would then have made its shard deaf while it still took turns, so no partner would have covered it.
- A burst that a reader was still verifying first counted as read. A later burst could overtake it, and a live peer whose batch it held was then suspected: 5 suspicions in ten floods, where the test allows 3.
  The first guess, that readers kept the heartbeats from a core, was wrong: in 4 of the 5 the batch had arrived 50 us or more before. A stalled reader now shows as a lagging shard, whose server asks for heartbeats of their own.
- Readers first had DPDK frames of their own. They now count among the 1,024 that a queue lends, so a server needs no more huge pages.
- Reads first came before jobs. A seed of `sim-admit-crash-as-downlink-surges` was then late, though on 76 fresh seeds 1 was, against 2 without readers. A busy host gains nothing from moving samples
  between caches, so only a core with no job now reads. That the case holds again is probably chance.

## What is left on one core

Handing in a datagram, a block's copy and release, sealing and sending the downlink, and joining and verifying what comes in pieces. In the overloads, one site of 12 four-antenna carriers
at MTU 1500 delivered only 306 Mbit/s of uplink on 96 cores. Only a split by carrier would lift all of that.

## Live at true time

Three plays by turns, on DPDK, met a virtual EPYC whose CPUs waited 10 to 73 s for their host in each. Neither version held anything, and the rig itself was late in 6 to 93% of slots, so they need repeating.

| | PRBs refused, %: before; after | on time, %: before; after |
| --- | --- | --- |
| `peak-cells.yaml`, one site | 95, 99, 97; 94, 95, 93 | 68, 92, 94; 44, 91, 42 |
| `capacity.yaml`, 27 carriers a core on 4 x 2 | 82, 78, 81; 68, 76, 46 | 39, 44, 27; 18, 33, 7 |

In all six pairs the new version refused less and was late more often. It may admit too much on a host that stalls.
