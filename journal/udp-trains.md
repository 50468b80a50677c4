# Real UDP packets in the busy hour

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

## The problem

With `--no-bundles`, [every run of the busy hour](busy-hour-live.md) broke promise 5, and a carrier-slot cost 1.6 to 1.8 times DPDK's. The aim was 0.65 of 0.6.0's cost at two carriers a core. **It was missed.**

At that load a carrier-slot has 4.5 datagrams into the servers from sites, 1.4 back to them, about 0.9 to and from upper nodes, and 2.4 between servers. The last are about what heartbeats alone would need.
The switch emulator made one pass through the kernel for each copy of each datagram of samples, and under `DDDSU` all come in one slot of five.

## What the kernel charges

Microseconds a datagram, between two threads on loopback. Each is the mean of two medians of 3,000 calls, on a loaded Emerald Rapids.

| | sending | receiving |
| --- | --- | --- |
| 80 bytes | 3.6 | 1.5 |
| on a connected socket | 3.2 | 1.5 |
| three in a call | 3.1 | 1.1 |
| with no time stamps | 3.5 | 1.4 |
| 8,972 bytes | 5.7 | 2.4 |
| as a train of one | 4.8 | 2.8 |
| four in a call | 5.2 | 1.8 |
| **a train of four** | 2.1 | 1.2 |
| 1,472 bytes, 24 in a call | 2.9 | 0.9 |
| **a train of 24** | 0.4 | 0.2 |

So fewer system calls gain little, and fewer packets much.

## Making datagrams equal

| option | |
| --- | --- |
| Send samples as long datagrams, in pieces | A lost packet would lose seven, and the receiver copies pieces |
| Pad with an eCPRI message | The simulator and DPDK would carry it too, and a message cannot be shorter than four bytes |
| **Pad below the keyed check, with a flag and a count** | Only UDP knows of it. Admission already charges for that room |

Trains used to arrive in an overflow buffer, from which everything was copied. Every buffer now holds a train. A lone packet pins as much, so a shard can keep only about 400 at once and copies the rest.

## Each change by itself

Two carriers a core, at true time for 1.5 s on a 32-vCPU EPYC with AVX2. There are three seeds, played by turns from one build with switches.

| us a carrier-slot | servers' rounds | servers in all | switch | times that the switch was 250 us late |
| --- | --- | --- | --- | --- |
| no trains; the switch sends every 5 us | 87, 92, 85 | 125, 129, 122 | 33, 33, 34 | 1,676 to 2,254 |
| trains, every 20 us | 79, 80, 78 | 121, 121, 119 | 27, 27, 27 | 307 to 463 |
| **trains, every 50 us** | 66, 73, 73 | 110, 115, 117 | 24, 24, 25 | 425 to 445 |

The middle row was played twice on each seed, and in one of the repeats the host stalled and 12% of slots were late. Every 100 us was no cheaper than 50, on three other seeds. Half of the uplink was refused in all of these, and the later rows deliver more: 9 to 12 Mbit/s a carrier in the first, and 13 to 15 in the last.

## Against 0.6.0

By turns on such a host, on three fresh seeds. The host kept the first run of each version waiting, the new one for longer. The new version also has [the rig's changes](rig-in-the-busy-hour.md#why-slots-were-rig-late), the new admission and the faster keyed check.

| carriers a core | version | us a carrier-slot | promise 5 | rig-late, % | Mbit/s up a carrier | blank, % | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 153, 154, 147 | no, no, no | 1.70, 4.46, 7.93 | 11.8, 14.5, 14.2 | 19, 24, 25 | 722, 306, 209 |
| 1 | new | 188, 119, 131 | no, yes, yes | 2.18, 0.11, 0.06 | 15.9, 16.4, 15.5 | 0.71, 0.00, 0.00 | 298, 26, 21 |
| 2 | 0.6.0 | 119, 119, 113 | no, no, yes | 2.23, 1.30, 0.34 | 5.7, 6.7, 9.8 | 19, 19, 11 | 1057, 1027, 688 |
| 2 | new | 121, 115, 114 | no, yes, yes | 3.54, 0.33, 0.29 | 8.5, 15.2, 14.5 | 3.46, 0.03, 0.07 | 768, 88, 161 |
| 4 | 0.6.0 | 91, 82, 74 | no, yes, yes | 1.94, 0.77, 0.42 | 2.3, 2.7, 4.2 | 16, 15, 11 | 1292, 1222, 1099 |
| 4 | new | 84, 72, 71 | no, yes, yes | 2.15, 0.62, 0.68 | 3.6, 6.2, 6.4 | 2.61, 0.29, 0.48 | 1049, 816, 913 |

So at two a core a carrier-slot costs what it did, and delivers 1.5 to 2.3 times the uplink. At two and four, promise 5 is kept only because every miss is called rig-late, and that label is too ready.

## What only loopback gains

- The switch stands for a card with GRO whose interrupt waits 50 us. It joins only one site's packets for one shard, as a card would. **No card was measured.** A card's driver still handles each packet, on some core that is not counted here, and without GRO a server gains nothing in receiving.
- Even with `--no-bundles`, what servers send to the switch and to upper nodes goes in bundles, as in 0.6.0. On a network those are trains or single packets, and cost more.
- Against that, a sender on loopback also runs the receiver's half of the stack, which is a third of the servers' time in sending.

## What is left

By `perf` at true time, the servers spend about 27 us a carrier-slot in `sendmmsg` and up to 18 in `recvmmsg`, of which 6 is copying. The rounds take 30 us on DPDK and about 70 here.

| not built | |
| --- | --- |
| Connected sockets for heartbeats | They save less than one call for all peers does |
| A train of one, which the kernel allocates more cheaply | The receiver pays a third of the saving back |
| Fewer heartbeats | Takeover would be slower |
| Pacing the downlink by trains, and a standby that leaves samples in a socket of their own | These are the largest in sight. Both change the protocol's timing |
| AF_XDP | Not tried. It needs privilege, and on loopback it copies and uses socket buffers too |

## A third look

The aim was 0.7 of 0.7.1's cost on real packets. **It was missed, and the transport was left as it is.** These are three seeds by turns at two carriers a core on 4 servers of 2 cores, at true time on a shared Emerald Rapids. The new build has the changes to the PHY and the protocol that were made at the same time. Neither kept promise 5.

| | us a carrier-slot | Mbit/s up | PRBs refused, % |
| --- | --- | --- | --- |
| 0.7.1 | 118.3, 116.5, 117.8 | 157, 182, 138 | 49, 48, 50 |
| new | 116.0, 115.9, 116.5 | 234, 219, 213 | 54, 56, 58 |

Admission holds both at 47% busy, so a saving shows as more uplink and not as a lower cost.

Timers in the runtime gave these, for one server and slot at three a core. Reading includes handling the datagrams.

| | rounds | datagrams in | reading, us | turns, us | sending, us |
| --- | --- | --- | --- | --- | --- |
| shards, UDP | 14.1 | 23.1 | 107 | 68 | 74 |
| shards, DPDK | 17.8 | 30.4 | 75 | 66 | 19 |
| heartbeats, UDP | 8.0 | 8.1 | 26 | 8 | 40 |
| heartbeats, DPDK | 7.5 | 7.0 | 11 | 7 | 4 |

The kernel took 27 us a carrier-slot. Copying was 6 of that, and no other function took over 1.

| option | why it was not built |
| --- | --- |
| More heartbeats ride on other traffic | About 11 datagrams a slot leave a server for two or three partners. A silence of 200 us needs four or five for each, so that is the floor already |
| One heartbeat for all partners | Without multicast the kernel still sends a packet to each |
| Each server has one watcher, which tells the others | It would save two thirds of them, but adds a hop and a poll to the takeover |
| Heartbeats only while uplink blocks are in flight | Admission and the downlink also go by suspicions, in every slot |
| Connected sockets | Looking up routes is under 1 us a carrier-slot |
| `io_uring` | It saves calls and not packets, and containers often forbid it |

A longer `pool.silence_us` makes heartbeats rarer in proportion, for a slower takeover.
