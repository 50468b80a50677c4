# What an upper node costs

`pool.uppers: auto` gave one upper node 60 sites, and [in the busy hour](rig-in-the-busy-hour.md) its thread was full at about 20.
**One thread still cannot serve 60 busy sites.** Three changes took 12% off its cost, and `auto` now goes by the traffic.

## How it was measured

No pool on one host can carry 60 busy sites, so a live upper node never gets their whole uplink. A model therefore recorded what one upper node received in a simulated pool of 8 x 24 cores, and replayed that to the real node as fast as it would go.
The replay has the reference application, the keyed checks, and frames that are copied out as the rig's DPDK wire does. It has no kernel, so UDP costs more. It delivered the same 259,316 blocks as the simulation.
Each slot counts with the fastest of three passes, which flatters it. The program is in `paths/upper_replay.patch`.

Times are from a quiet 32-vCPU AMD EPYC, in three rounds by turns. Shares are from `perf` on a loaded Intel Emerald Rapids, where one binary's times ranged from 10.6 to 12.8 us and could show no change.

## The roofline

Sixty sites have 240 carriers, so a thread has 2.08 us for a carrier-slot. A busy one has 5.1 kB down in about four blocks, and 1.1 kB up in 0.9 blocks. Under `DDDSU`, three slots of five have all of the downlink.

| whose | what | share, after the changes below |
| --- | --- | --- |
| the rig's, 30% | arrivals, and the choice of an MCS | 20% |
| | making the downlink's bytes | 6% |
| | the history, and the application's ledger | 5% |
| the transport's, 38% | copies into submissions, datagrams and the outbox | 19% |
| | frames, their parity, and the copy to the wire | 11% |
| | keyed checks and envelopes | 8% |
| the protocol's, 29% | places, streams, the ledger and confirmations | 18% |
| | checking and packing downlink blocks | 9% |
| | digests of uplink blocks, of which one is the rig's | 3% |

This profile is from when each submission went to both servers, under AES-GMAC.

Applied to 5.6 us, those shares put the bytes' floor at about 1.2 us: to make them, digest them, and copy, seal and frame them once. That is an estimate, and in a downlink slot it comes to nearly all of the 2.08.
The rig's other work adds 1.4 us and the protocol's 1.5, and either would break the budget by itself. So no saving in the transport brings one thread to 60 on this host. Sites share no state, so more nodes are the simple way.

## What was tried

| | us a busy carrier-slot | kept |
| --- | --- | --- |
| before | 6.03, 6.48, 6.68 | |
| the rig fetches the users of a slot's arrivals together | 5.81, 6.29, 5.62 | yes |
| and the node fetches those of a message or a sync together | 5.54, 5.69, 5.71 | yes |
| and a short PDSCH's precoding comes from a table | 5.49, 5.59, 5.75 | yes |
| and large submissions leave at once, from one outbox | 5.43, 5.12, 5.52 | no |
| and the heap is on huge pages | 5.12, 4.87, 5.52 | no |

The first two hide cache misses: 15,360 users have some 10 MB of state, and each slot's bytes push it out. The third is within the noise here, though `phy::expand` fell from 2.6% of the profile to 1.2%. With all three, the histories of three simulated scenarios stayed the same byte for byte.

The guess behind the fourth was that the copies are slow because each link's outbox is cold. It gained only 1 to 9%, and it sends servers more datagrams. It is in `paths/upper_replay.patch` too.
Huge pages were tried with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, and gained 0 to 6%. The heap belongs to the program that links the library, so nothing was built.

## How many upper nodes

The same replay, with the first four changes, gave these:

| traffic | full layers in use, up and down together | us a carrier-slot | 0.55 + 17 x layers |
| --- | --- | --- | --- |
| `kestrel`, 60 sites | 0.09 | 2.36 to 2.39 | 2.1 |
| the same with only uplink, 20 sites | 0.25 | 4.80 to 4.85 | 4.8 |
| `busy-hour`, 60 sites | 0.29 | 5.12 to 5.52 | 5.5 |
| `peak-cells`, 2 sites | 3.16 | 52 to 53 | 54 |

`auto` applies that line to a downlink slot. It keeps one node for 60 sites while that fits in a thread, and otherwise loads each to 80%. That is 12 busy sites, and such a node is about half busy over all slots. Surges, the sizes of blocks and the SNR are left out. No live run at true time has confirmed the line, or the 12%.

Sixty quiet sites just fit by the line, but on this host they measured 114% of a thread. They keep their one node so that existing scenarios play as before. The large quiet scenarios that are meant for true time set about 30 sites a node themselves.

Only a scenario that is named on the command line gets the new count. A pool's ledgers tie its sites to their upper nodes, so a count that changed with a release would strand them. Stored folders spell theirs out, and a `pool.yaml` has no traffic to go by.
