# What the fault search found

**Problem.** Schedules written by hand test the races that their author thought of. The search draws the rest, and is only as good as
what it can be shown to find.

## Can it find anything?

The first version drew independent faults, with a random subset of kinds in each schedule. It found seven of the ten planted bugs within
700 schedules, and missed three in 1,500:

| missed | why | change |
| --- | --- | --- |
| `trust_dead_life` | When its partner restarts, a standby decodes the block itself and copies it back, which hides the bug. It shows only if the standby also lacks the samples, nothing is delivered, and the standby then dies | 15% of schedules keep the upper node dead through three to five quick crashes, delay each victim's last words, and cut one server off from the samples just before. Found in 8 of 2,000 |
| `admit_everything` | Small carriers never filled the cores | 6% of schedules are pure overloads of the cores. Found within 50 |
| `skip_block_check` | No event gives a wrong block a right CRC, and the keyed check stops damage on the wire | A test flips a bit before the datagram is sealed |

The overloads then found two of the real bugs below.

## Bugs in the pool

| symptom | cause | fix |
| --- | --- | --- |
| A verdict dated before its own slot, once in 4,000 | The site's clock was set back while the ACK waited in its socket | A verdict is never dated before its samples left |
| Late slots with `pool.network_core` | Admission counted that core as one that decodes | It does not |
| Late slots with `pool.hedge: always` | The standby's duplicates, which nobody admitted, had the same deadline as admitted work | They wait for all admitted work. With the change below, 29 of 600 overloads failed before and 8 after |
| Users stuck for ever, once in 10,000 | Blocks whose ACKs were lost filled the memory kept for blocks at the mark. Older blocks, refused for memory, then took every plan, so the held ones were never retried | A block that the upper layers could take at once is always admitted |

The stuck users needed a site's crash, a paused server, a slow office link and a server's crash together, with 273 kB of held memory. The rule
"reserve room for the block at the mark" was not enough, because it assumes that every open block gets its turn in a plan.

**A wrong guess.** Admission credits a slot with the half slot in which its samples are still arriving, which is wrong for one large
block. That looked like the main cause of late slots. Correcting it alone changed nothing: 32 of 600 overloads failed before and
after. It stays, since it is right.

## Late overloads

After those fixes 19 of 15,000 schedules were overloads that broke promise 5. Most had a small MTU, with many false suspicions or late
samples, which points to the serial turn: a site with four full carriers is about 300 datagrams a slot at an MTU of 1500, each over 1 us
at both servers of its pair. Admission has since learnt to count a block's packets, and hedges to yield. That removed about two thirds.
Counting the samples that a server gets as standby removed nearly all of the rest ([admission.md](admission.md#packets)).

## Three kinds of schedule

The first search kept server crashes 30 ms apart, never rebooted a host, and judged lateness on pools of 2 to 8 cores a server. It passed 20,000 schedules
while a site's reboot lost data and a surge on default servers was 92% on time. It now deals its seeds to three kinds. One kind with everything in it was not built: a disaster
excuses the lateness that a surge should show, and the large pools of `surges` cost over ten times as much a schedule.

| kind | CPU time a schedule | failed when first run |
| --- | --- | --- |
| `faults` | 0.04 s | 0 of 1,000 |
| `disasters` | 0.15 s | 88 of 100, all unsafe, before the third copy; 2 of 1,000 with it and the checker's own errors mended |
| `surges` | 0.5 s | 12 of 100, before the ledger; 12 of 400 with its first version |

**A site that stops is invisible to the checker,** since one that plans nothing has no stuck block. So a disaster ends with 60 ms of peace and then 40 ms of traffic
at every site, and each must get an ACK and air a slot. That found what no promise covers: recovery at a fixed 5% of an idle link, and a link governor that
a replay had left near zero. Its one false alarm was a site whose only user stayed for 2 ms at a time, and had nothing to send.

**The third copy hides bugs.** With it, a pool that never repairs loses nothing in a single crash. Light schedules therefore often do without it.
Heavy ones cannot: repair is paced at 1 Gbit/s, and 2 of 6,000 schedules had a second crash before a backlog of some 750 and 5,000 blocks had been copied.

**The checker was wrong three times,** each about a reboot. A site whose clock was ahead plans the same slots again for new users, which read as two outcomes of one attempt.
A generation that the upper node had begun to end, and then lost with its host, may still get a real user. And a rebooted site's empty places seemed to leave twice,
which was the devices' error after all: the checker's excuse for it was taken out again.

**Cheaper packets cost lateness, and no other test showed it.** Late schedules of `surges` went from 2 of 400 to about 24 of 1,000 once servers took wider rounds and
queued bursts. Of the 25 that failed in that search, 2 failed before the first change and 12 between the two. More margin for shards and cores brought it to 3 in 3,000 schedules of all kinds.

## The searches for 0.2.0

All simulated.

| `ranpool search` on fresh seeds | server crashes | reboots | power cuts | safety | progress | lateness |
| --- | --- | --- | --- | --- | --- | --- |
| `--schedules 3000 --seed 4000000` | 5,887 | 3,987 | 697 | 0 | 0 | 3 |
| `--schedules 10000 --seed 3000000 --kinds faults,disasters` | 26,768 | 20,124 | 3,564 | 0 | 0 | 0 |

## The last searches of 0.5.0

With `--kinds faults,disasters,stale`, simulated.

| seeds | program | failures |
| --- | --- | --- |
| 12,000 from 31000000, and 30,000 from 32000000 | 90fa26d | 11 of [H54](bugs/H54-swamped-servers-starve-an-uplink.md)'s symptom, 4 that did not drain ([O28](bugs/O28-copies-outstay-a-user.md)), 2 false gaps ([W7](bugs/W7-false-gaps.md)) and 2 losses |
| 16,000 from 33000000 | 0f8b91b | 1 of H54's symptom |
| 50,000 from 34000000 | b650c9e | 6 of H54's symptom, 5 false gaps at a spare site's first start, 1 stuck user (H61) and 1 loss |
| 30,000 from 35000000 | b650c9e | 4 of H54's symptom, 3 false gaps at a spare site's first start, 1 other false gap (35020754) and 1 named loss |
| 14,000 from 37000000 | 0a526df, for 0.6.0 | 1 of H54's symptom, and 1 false gap at a spare site's first start |

The three losses are seeds 32006196, 32019396 and 34021446. All run with the third copy planted off, no room in the spool, a backlog of 0.2 to 0.4 s and two crashes 30 to 37 ms apart, which outran repair. In the last, repair had run all that time, at about 12 blocks a millisecond for each site. With the third copy, their cut-down schedules lose nothing.

The named loss is seed 35015294. The site and both holders rebooted empty. The only copies left were on a server that had been drained and removed, was cut off, and was added again later. The search excuses such a copy only after `remove --force`.

## A needless page that the search calls a false gap

Schedule 26100146 fails as "a false gap". Its site is killed while both of its servers restart. All 45 acknowledged blocks are delivered and no gap is named, but `runs_in_doubt` stands. That is the needless page that [Guarantees](../docs/guarantees.md#the-alarm) describes: a successor's word settles nothing. The search allows that page only after a site's reboot, and few schedules last the second that the page waits. The search was left that strict.

## Failures beyond the promises, for which the search stays strict

A model traced each of these. No excuse was added, since each excuse could also hide a real loss, and they come about once in 10,000 schedules. By its events, 43001203 is of the second kind too.

| seed | the search says | what happened |
| --- | --- | --- |
| 42001372 | a false gap | The needless page above |
| 42003356, 42012134 | named as lost, though a server had it | All three copies died. The last holder was cut off for over 100 ms, so its users ended as unsettled while it still had them. It then died before it could hand them all over |
| 41017024 (`ledger`) | lost a block in silence | A replaced site ran on, and could reach only a replaced upper node. Both holders died, and then the old site did. That breaks the second [assumption](../docs/guarantees.md#what-is-assumed), in a way that the search does not recognise |

All four were drawn with `--mixed 1`. In the last, the upper node had recovered other blocks of that run, and so could have guessed that a settled run was serving again. Unsettling a run on a late copy was not built. It would also page after spools come back, and the loss would still go unseen if no copy came.

## The exact rules in 0.7.0

### The fault search

`ranpool search` draws a network and a schedule from each seed, plays it in about a quarter of a CPU-second, and checks it. Seeds are dealt in turn to the `--kinds`:

- `faults`: up to 20 servers and sites, with racks, TDD, antennas, churn, core stalls, little memory and bad spools. Up to 40 events of 10 us to 200 ms, half within 4 ms of another. Server crashes are 30 ms apart. With two upper nodes, sites are moved and taken over, often with a crash or a cut from the store in the middle.
- `disasters`: the same networks, with reboots to empty or old state, crashes together, splits, power cuts, full disks and clock steps of up to a minute.
- `surges`: up to 12 servers of 96 cores, 500 carriers and 400 Gbit/s, with any MTU and decoder, overloaded up to 20 times either way. In half, a server or rack dies.
- `stale`: up to 7 servers and 3 sites that are spares, drained, removed and added while followers are cut off or lag; and replays to nodes that reboot with wrong clocks. A fifth each also get faults and disasters.
- `ledger`: up to 5 servers and 3 sites, which are restored from snapshots, cloned, and replaced while they run on. One in three has several upper nodes with one storage, and the same moves. These take a third as long, and have a verdict of their own.

In four of ten schedules of each kind, every carrier has its own spacing, width, duplex, antennas, layers and block check. `--mixed 1` makes that all of them.
A `--set` that only fits carriers which are alike, such as `carrier.prbs`, leaves them alike.

A schedule of the first four kinds fails on:

- **safety:** promises 1 to 4. A loss passes only if it is named, its site rebooted or was removed, and its holders died too close together for repair.
  A spool that comes back after `remove --force` does not count as a copy.
  A gap fails if one failure domain at most has stopped, or been added out of the upper node's hearing while the site could use it, since the last 40 ms of peace before any site went.
- **progress:** a block is unacknowledged, undelivered or held 2 s after the last fault, or a site is unserved from 60 to 100 ms after the last disaster.
- **lateness:** promise 5, with only surges, fades and one death to blame. In runs this short, that is nearly any late slot.

### In the tests

The tests play a few hundred schedules, find the planted bugs, and replay `tests/search/fixed`.
To write a schedule by hand, see `tests/sim/schedules_test.cpp`: the simulator's *tap* can drop, delay or change any datagram.
