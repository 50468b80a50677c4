# Groups of carriers

## The problem

A site had one shard and one pair. A site of nine carriers had 45% of its PRBs refused while 128 cores idled, and three peak cells had only the cores of two servers. The same runs under `pool.policy: fifo` refused nothing, so admission was guarding one core and not the pool.

A model found and measured all of this. Figures are simulated on one seed unless they say otherwise.

## Which design

| option | for | against |
| --- | --- | --- |
| [Each group is a site node](paths/groups_as_sites.patch) | 260 lines, and no rule of the ledger changes | Each group has its own name, key, ledger and user numbers, so 110 files would have to translate them. DUs and traces were not divided. A fault can part groups that book one link, and a saturated link refused 31% against 11% |
| A pair for each group, and one shard for the site | Censuses do not change | With more groups than half of the servers, they meet on that shard again. Not built |
| **A pair and a shard for each group, inside one node** | Names, keys, ledgers, ids and stored state stay as they are. The site sees all of its groups, so it can share its link out | Censuses, warrants and tenures must reach several shards |

One rule kept the last one small: **no two groups of a site have the same shard.** A shard then takes its group for the site, and its tables do not change. A group's shard is the site's plus the group's number, so only the carriers' groups are stored.

- A census and an inquiry already came in pages of places. Each page now goes to the shard that has those places, and ends where its group does. A census raises the warrant in each shard before that one's places are read, as it did in the one.
- Permits, renewals and tenures go to the shard of each group. The roll is the site's, so only the first group's shard asks about it.
- A number keeps its group while servers run, since its blocks are in that shard. A new cell that fits no group becomes one more, under load.

## What each change gained

Nine carriers over UDP on 8 servers of 16 cores, in % of PRBs refused and of downlink slots blank.

| | slowdown 1.7 | slowdown 3 |
| --- | --- | --- |
| Whole | 45, 17.5 | 89, 77 |
| Groups | 0, 0 | 35, 7.5 |
| Jobs send a large carrier's downlink | 0, 0 | 31, 1.1 |
| Groups keep off the first shard | | 0.4, 0.3 |
| A 15 kHz slot counts whole, so six FDD carriers are two groups | | 0, 0, with 100 Gbit/s to the site and another seed, where it had been 1.3, 0.4 |

The first shard also deals the link. On slow servers that took over half of its core at the tree's root, and one wide block then never fitted. The model had first blamed the downlink's receiving, until it printed the terms of each refusal.

Three carriers of 8 layers up and 16 down, over UDP at slowdown 1.7, went from 90% refused and 38% blank to none, by the jobs and the first shard together. At slowdown 3 half of their uplink is still refused, since the shard copies each decoded block. One core still encodes a carrier's slot. That was not the limit in any run, so it was not split.

Ten drawn networks had one to three sites of 9 or 12 carriers, either transport, slowdowns of 1 to 3 and a crash. Nine were held, against two with whole sites. The tenth, at slowdown 3 over UDP on 32 cores, refused 5% against 61%. Dividing cost 4 to 31% more core time in the nine.

### Sending

The encoding job cannot send, since the pacer decides later when each datagram leaves. So the pacer hands what is due to a `SendJob`, and each core has its own socket, or its own frames for the card. Carriers under 48 kB a slot stay on the shard, which includes all of `busy-hour.yaml`.

Its first form doubled a full pool's blank slots, from 2.2% to 5.0%. Its time was booked under one slot and measured under the next, and so counted twice. It is now 2.7%.

### A full pool

Twelve peak cells on 12 cores blank 6.5% in groups against 2.2% whole, though they deliver 14% more uplink. So `auto` leaves a site whole unless it is over three cores' part of the network.

### A full site link

Fixed shares waste the link under TDD. Instead, the site orders its groups in each slot as a server orders a whole site's blocks, and tells each how many bytes are ahead of it. The upper node does the same for the downlink. No server has to know of another, so a fault cannot part them. With a crash:

| the site's link, Gbit/s | whole: refused, blank | groups in turn | groups by age and size |
| --- | --- | --- | --- |
| 10 | 1.6, 0.6 | 0.9, 0 | 0.9, 0 |
| 5 | 4.2, 5.5 | 3.1, 7.8 | 3.7, 4.9 |
| 2.5 | 47, 30 | 50, 35 | 52, 31 |

In the last row groups deliver 1% less each way. A group's tokens and its share of the shared link are its part of the site's, by size.

## Why peak cells were late

Their slots on time had fallen from 95 to 99% to 87 to 92%. Nearly all of the late ones begin at the rig's site. Its one thread also played the phones and the channel, which was over half of its work and came in two slots of ten. The faster pool admitted more than that thread could make. With groups it admitted nearly all, and 31% were on time, or 99.7% without the rig's.

So the rig's air now has threads of its own, where the machine has CPUs to spare. These runs are live at true time for 2 s, by turns on three seeds, with one site of `peak-cells.yaml` on 12 cores. Other CPUs of the host were busy with builds.

| | refused, % | blank, % | on time, % | without rig-late slots | Mbit/s up |
| --- | --- | --- | --- | --- | --- |
| 0.7.1 | 58, 53, 53 | 18, 16, 14 | 99.5, 95.4, 97.4 | 100, 99.2, 99.5 | 153, 180, 240 |
| Whole, with the site's one thread | 43, 36, 43 | 10, 12, 11 | 80, 69, 74 | 99.3, 99.8, 98.8 | 379, 432, 320 |
| Groups, and threads for the air | 5, 20, 3 | 0.06, 5.1, 0.05 | 98.4, 97.5, 99.5 | 99.85, 100, 100 | 558, 628, 623 |

**None of these is held, and only the last run of the groups keeps promise 5.** The site's thread is still 60% busy, half of it in copying, and sends late after a stall. At 90% of the PRBs a backlog is refused many times over.

Overloaded pools, on two seeds in the same way, in % of slots on time:

| | 0.7.1 | the site's one thread | now |
| --- | --- | --- | --- |
| Two such sites on 3 x 2 cores, with CPUs for the air | 89.8, 98.5 | 94.8, 92.3 | 99.2, 98.7 |
| All four on 4 x 3 cores, where 24 CPUs leave none for it | 92.3, 95.6 | | **76.7, 74.7** |

In the second row the pool delivers twice the uplink of 0.7.1, and blanks 31 to 34% of the downlink against 21 to 26%. Without rig-late slots 96% are on time, against 99%, and that rest was not traced. **So an overload is mended only where the rig has the CPUs.**

A site could lower its own credit when it sends late. That was not built, since it would report the rig's shortage as the pool's refusals.
