# The rig in the busy hour

## The problem

Under `DDDSU` all sites make their samples for the same slot, and their threads were thought to end the capacity ladder. The aim was to feed 48 sites of `busy-hour.yaml` at true time. It was not met.

In a stretched run of three sites on a loaded Xeon, `perf` gave the site threads' time as 16% noise, 14% channel, at least 9% compression, 5% the third copy and 2% digests. Start-up and sleeping are in the total.

## Changes

| change | by itself |
| --- | --- |
| One layer on a still channel is added to each antenna's noise in 16-bit integers. Several antennas used to take the fading channel's path | The channel took 76 to 123 `perf` samples against 367 to 413, in three simulated runs by turns with the real decoder. First tries failed 9.1% against 9.0 to 9.1% |
| The launcher shares threads out by the uplink's burst, 2.5 times its mean under `DDDSU` | not measured alone |
| A simulated radio gives way between blocks, and not only between carriers | not measured alone |

All three together against a90b1574: live at true time on DPDK, on 32 vCPUs of an AMD EPYC, in three runs of one second by turns, with one seed and 12 pool cores. No run was held. Three of twelve broke promise 5 before, and two after.

| network | rig-late slots before | after | downlink blank before | after | PRBs refused, either | busiest thread of the rig, after |
| --- | --- | --- | --- | --- | --- | --- |
| busy hour, 24 sites | 0.84 to 1.52% | 0.57 to 0.75% | 1.4 to 3.5% | 1.3 to 2.0% | 59 to 63% | an upper node, 66 to 68% |
| busy hour, 48 sites | 0.37 to 0.55% | 0.40 to 0.69% | 69 to 91% | 72 to 87% | 68 to 71% | an upper node, 100% |
| three peak cells | 2 to 3 slots | 1 to 2 slots | 7 to 48% | 7 to 47% | 86 to 98% | the upper node, 51 to 72% |
| six sites of mixed TDD and FDD | 0.16 to 0.38% | 0.12 to 0.29% | 1.0 to 3.0% | 1.2 to 1.8% | 5 to 20% | a site, 36 to 40% |

Only the rig-late share at 24 sites moved by more than its range.

## Wrong guesses

At 48 sites it is an upper node that fills, with 16 sites each, and no site thread. But most of the uplink was refused, so these runs do not show what the site threads could feed. [A later entry](upper-node-cost.md) has their profile.

A price for each byte through the DPDK switch was written and taken out unmeasured, because the switch hands on a packet from the wire without copying it.

## Why slots were rig-late

A later trial build logged, for each slot of each site, how long after its paced time the last datagram left. These runs are at true time for 1.5 s on a 32-vCPU EPYC with AVX2, on three seeds by turns. There were three causes.

**Every site missed its first uplink slot.** The air's working memory belongs to a thread, and was prepared on the thread that builds the nodes, which is not the one that runs them. That is 0.17% of such a run. Once it was mended, six sites on DPDK missed 0 to 2 slots in the first 50 ms, against 6 or 7.

**A busy site needs longer than there is from its grant to the slot's end,** which is 0.6 ms. A simulated radio now starts on a large slot 50 us after its plan, and has 1.45 ms. What is then refused is thrown away, so it does this only while most of the last plan was granted.

| carriers a core | slots over 100 us behind, from the grant | from the plan | missed after the first 50 ms, from the grant | from the plan |
| --- | --- | --- | --- | --- |
| 1, real UDP packets; of 1,800 | 28, 6, 13 | 3, 4, 3 | 10, 3, 7 | 0, 2, 0 |
| 2, real UDP packets; of 3,600 | 26, 24, 110 | 23, 11, 29 | 24, 25, 69 | 22, 8, 36 |
| 2, DPDK; of 3,600 | 100, 59, 37 | 9, 6, 9 | 9, 9, 8 | 3, 0, 0 |
| 8, DPDK; of 14,400 | 181, 121, 114 | 79, 53, 81 | 103, 11, 14 | 9, 4, 7 |

At eight a core it makes the sites 20 to 35% dearer. The pool refused 60% there, so **these runs still do not show that the rig can feed eight.** A site's carrier-slot costs about 33 us, of which 10 are noise and 6 compression. Eight a core would be six full cores, with most of the work in 2 ms of each 2.5.

**The label is too ready.** A missed slot is rig-late if its site was 250 us late with anything between its plan and its deadline. One wide block takes longer than that to make, so a busy site has such an event in nearly every period, and every miss in these runs was called rig-late.
On UDP at two a core, 12, 4 and 18 of the missed slots had left the site within 100 us of their time. If those are the pool's and not the switch's, they are over the 0.1% that promise 5 allows. The checker has since been mended ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), and every rig-late share here is by the old rule.

With both changes and three fresh seeds, DPDK had 1.01, 0.04 and 0.05% of slots rig-late at two a core, and 1.21, 0.91 and 0.48% at eight. The host was noisy in the first of each.

A first comparison showed no gain from starting at the plan. Its unit test then showed that nothing ever switched it on.

## The upper node

With eight busy sites each on DPDK, an upper node takes 5.1 to 6.9 us a carrier-slot on that host, with 60% of the uplink refused. Sixty sites would need 2.1, so **that aim was missed,** and a thread is full at about 20.

In a stretched run of 24 sites on a loaded Xeon, `perf` found no large part:

| share | |
| --- | --- |
| 16% | copying. A downlink byte is copied once, and then three times for each of two servers |
| 13% | the reference application's search for an MCS |
| 10% | its arrivals and payloads |
| 12% | places, streams and the ledger |
| 5% | the keyed check |
| 2% each | digests, and the heap |

Each carrier now remembers its searches, with the same draws as before. In three pairs of such runs, the upper node's time fell by 3, 7 and 6% against the servers'. Sealing in place was estimated at 5% and was not built. The largest step in sight is to hand the downlink to its owner only.
