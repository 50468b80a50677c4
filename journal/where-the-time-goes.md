# Where an uplink slot's time goes

**Problem.** The pool refuses work while its cores are mostly idle, and [the roofline](roofline-of-0.7.md) gives only the sum of a carrier-slot's cost. Before the data path is changed, we need to know when in the period the time is spent, and what the last verdict of a slot waits for.

**Method.** `bench/phases/phases.py` reads each attempt's phases from the history. It folds `perf`'s samples of the servers, 997 a second, over the 2,500 us of `DDDSU`. The programs are those of 0.7.1, with the tool's two additions to their output. They played `busy-hour.yaml` for 3 s on 4 servers of 3 cores, live at true time and on DPDK over memif unless a row says otherwise.
The host was an otherwise idle 32-vCPU AMD EPYC without AVX-512. `ranpool doctor` saw 1.0 stalls of over 300 us a second on a core before the runs, and 4.7 after them.

**Size.** One sweep without `perf` carried 2 carriers a core on that host, and missed 3 by a delivery p99 of 32 ms. So 24 carriers are the full size live, and 36 and 48 push past it. Kestrel's 960 would need 480 such cores at true time, so that row is simulated, with the simulator's faster servers. No cluster was used: the answer below lies inside one server, and more machines would not change it.

## The table

Times are microseconds after the slot's end on the air, and the deadline is 2,000. An attempt is *sent* when its last sample leaves the site, *decoded* when one server holds it, and *copied* when two do. Its *verdict* is the ACK's or NACK's arrival at the site.

| run | us a carrier-slot | PRBs refused | slots on time | verdict: typical, slowest 1% | last verdict of the median slot | its limit (est) |
| --- | --- | --- | --- | --- | --- | --- |
| 24 carriers, three seeds | 82, 83, 72 | 11, 9, 4% | 99.92, 99.92, 99.99% | 857, 1,267; 861, 1,280; 845, 1,135 | 1,251, 1,287, 1,148 | 420 |
| 36 carriers | 75 | 28% | 99.98% | 881, 1,403 | 1,435 | 510 |
| 48 carriers | 66 | 50% | 99.80% | 898, 1,472 | 1,520 | 630 |
| 24, real UDP packets | 127 | 41% | 99.77% | 911, 1,493 | 1,479 | 420 |
| 24, one site surges for 1 s and a server is killed | 77 | 19% | 99.99% | 858, 1,345 | 1,322 | |
| 960 on 30 x 4 cores, with a crash (simulated) | 24 | 1.5% | 100% | 931, 1,329 | 1,492 | 970 |

**The limit** adds five terms with no overlap. The fibre takes 75 us each way, and the copy 10. The samples take the longer of the shared link's time, at 77 kB a carrier in an uplink slot, and 100 us for a site with one full carrier on its 50 Gbit/s. The work is the floor of a carrier-slot, times five slots, over all cores.
That floor is 8 us on Zen 5 by operation counts, and is taken as 16 on this host, whose vectors are half as wide. The simulated row uses 8. So the slowest verdict is about three times its limit, and the cost about five times its floor.

Each cell below is when half, 90% and the last had finished, in the median slot. With four servers, 90% of them is the last.

| phase | 24 carriers: attempts | servers | 48 carriers: attempts | servers | 960 (simulated): attempts | servers |
| --- | --- | --- | --- | --- | --- | --- |
| sent | 257, 486, 500 | 496, 500, 500 | 290, 490, 503 | 498, 503, 503 | 621, 690, 698 | 698, 698, 698 |
| decoded | 508, 792, 1,039 | 873, 1,039, 1,039 | 608, 883, 1,303 | 1,060, 1,303, 1,303 | 810, 921, 1,368 | 1,091, 1,288, 1,368 |
| copied | 600, 877, 1,125 | 941, 1,125, 1,125 | 703, 971, 1,403 | 1,148, 1,403, 1,403 | 870, 994, 1,417 | 1,162, 1,337, 1,417 |
| verdict | 857, 964, 1,251 | 1,042, 1,251, 1,251 | 897, 1,062, 1,520 | 1,282, 1,520, 1,520 | 942, 1,066, 1,492 | 1,240, 1,416, 1,492 |

The long tail, from 90% of the attempts to the last, is 290 us at 24 carriers and 460 at 48. The 24-carrier columns here and below are of the first seed.

This is what the 12 cores did, in per cent. 90% of the verdicts are in by about 1,000 us, so the first four rows are the time up to there. *Packets* is receiving, copying and sending, and *keys* is the keyed check. No sample fell in the disk's code.

| from, us | 24 carriers: waiting | PHY | keys | packets | protocol | 48 carriers: waiting | PHY | keys | packets | protocol |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 71 | 8 | 4 | 3 | 15 | 64 | 9 | 5 | 4 | 18 |
| 250 | 42 | 22 | 8 | 5 | 22 | 25 | 24 | 13 | 7 | 31 |
| 500 | 24 | 40 | 6 | 5 | 24 | 8 | 42 | 9 | 8 | 33 |
| 750 | 47 | 40 | 1 | 3 | 9 | 11 | 67 | 2 | 6 | 14 |
| 1,000 | 64 | 13 | 3 | 4 | 17 | 42 | 27 | 3 | 6 | 21 |
| 1,250 | 86 | 5 | 1 | 2 | 6 | 47 | 24 | 4 | 8 | 17 |
| 1,500 | 79 | 5 | 3 | 3 | 10 | 63 | 9 | 5 | 6 | 17 |
| 1,750 | 92 | 1 | 1 | 2 | 4 | 72 | 10 | 3 | 5 | 10 |
| 2,000 | 76 | 5 | 2 | 4 | 12 | 64 | 9 | 4 | 6 | 17 |
| 2,250 | 95 | 0 | 1 | 1 | 3 | 82 | 5 | 2 | 3 | 8 |
| all | 67 | 14 | 3 | 3 | 12 | 48 | 22 | 5 | 6 | 19 |

Samples are sorted by the name of their innermost function. The scheduler's look for work counts as waiting, and the 4% that have no name count as protocol. The two errors about cancel: the servers' own counters say 33% and 53% busy.

**What the cores wait for.** Before 575 us they wait for samples, which the site spreads over 500 us although its link could send them in 100. After 1,250 us they wait for the next uplink slot.

**Why the last were last: more work.** The typical attempt has 3 PRBs, and the last of a slot has 261. Its samples are whole only at 465 us, so the widest blocks begin last. It is on the fullest server in 48 to 58% of slots, against 25 to 29% by chance. It is a failed block in 1%, and the standby has decoded it in under 1%, or in up to 10% of the latest twentieth of slots.
In 85 to 96% of slots its server or its site was over 250 us behind its schedule meanwhile, against 4 to 19% for any attempt. That is far more often than the host stalls, so it is probably a shard that waits behind its own core's job. It was not traced.

## What follows

| the machines were | so |
| --- | --- |
| Waiting for half of the time before the 90%, and for samples | Send the widest blocks first and at the link's rate, so that decoding starts at about 150 us and not 550 |
| Busy between 250 and 1,000 us, and with the PHY for under half of that | Take the protocol, the keyed check and the copies out of that window. At 48 carriers they take half of the cores just when the samples arrive |
| In the tail for one wide block | Share such a block between more cores or servers, and even out the servers' loads |
| Idle after 1,500 us, while half of the PRBs were refused | The last verdict is at 1,520 us even then, so the reserves for a crash and for errors hold back a quarter of the deadline |

**Wrong guesses.** That failed blocks, with their eight iterations, make the tail: they are rarer there than on average. That hedges do: they show only in the latest slots of an overloaded pool.

The typical attempt is copied at 600 us, and its verdict could be at the site by 680. It comes at 857 since ACKs wait for the rest of their site's, which saves packets and makes no slot later.

## After the data path was changed

These are of 56c3924f, by the same method on such a host, in one run each. `ranpool doctor` saw 1.3 and 0.5 long stalls a second. The first run met a noisy spell: on a quieter host 48 carriers were carried three times of three, and 60 twice. [The roofline](roofline.md) has the changes.

| run | us a carrier-slot | PRBs refused | slots on time | verdict: typical, slowest 1% | last verdict of the median slot | its limit (est) |
| --- | --- | --- | --- | --- | --- | --- |
| 48 carriers | 65 | 28% | 98.89% | 865, 1,553 | 1,592 | 630 |
| 60 carriers | 52 | 32% | 99.85% | 874, 1,520 | 1,646 | 750 |

| phase: half, 90%, last | 48 carriers: attempts | servers | 60 carriers: attempts | servers |
| --- | --- | --- | --- | --- |
| sent | 142, 251, 291 | 256, 291, 291 | 170, 308, 374 | 321, 374, 374 |
| decoded | 493, 801, 1,397 | 1,111, 1,397, 1,397 | 535, 879, 1,444 | 1,205, 1,444, 1,444 |
| copied | 590, 890, 1,473 | 1,217, 1,473, 1,473 | 627, 966, 1,515 | 1,306, 1,515, 1,515 |
| verdict | 866, 978, 1,592 | 1,340, 1,592, 1,592 | 874, 1,054, 1,646 | 1,415, 1,646, 1,646 |

| from, us | 60 carriers, % of the cores: waiting | PHY | keys | packets | protocol |
| --- | --- | --- | --- | --- | --- |
| 0 | 68 | 13 | 4 | 1 | 14 |
| 250 | 40 | 32 | 10 | 3 | 16 |
| 500 | 12 | 50 | 13 | 4 | 21 |
| 750 | 7 | 67 | 9 | 3 | 14 |
| 1,000 | 24 | 48 | 4 | 3 | 21 |
| 1,250 | 38 | 36 | 6 | 5 | 16 |
| 1,500 | 62 | 16 | 6 | 3 | 14 |
| 1,750 | 77 | 9 | 4 | 2 | 8 |
| 2,000 | 70 | 8 | 6 | 2 | 13 |
| 2,250 | 84 | 6 | 3 | 2 | 6 |
| all | 48 | 28 | 6 | 3 | 14 |

**The last are last since they are the most work.** A slot's last block still has about 263 PRBs. Its samples now leave by 270 us, so it no longer waits for them, but for the small blocks that come before it on busy cores. The long tail is 600 us. It is on the fullest server in 34 to 52% of slots.

**The cores are busy from 500 to 1,250 us, and wait for the next slot after 1,500.** So each has to be given less to do in that time, where a third of it is not the PHY. Before 250 us they wait for the fibre and the first samples.
