# Admission without a lock

**Problem.** [One ledger](one-ledger.md) had one lock for the host, taken ten times a site-slot. `bench server` held 25 carriers a core on 4 cores and 12 on 24; with `policy: fifo`, which has no lock, 33 and 28.
The profile hid it, since the lock was inlined and ended in `sched_yield`. It also shed the downlink first, and a surging site never ran out of tokens, because the rates added up to 1.5 times the cores.

All figures are simulated unless marked, and on one seed. **The set** is the 385 of 4,500 surge schedules (seeds from 91000000) that have a crash, can overload their cores, and take under 2 s to play. 0.2.0 is late in 10 of them.
One change of any kind moves that count by about three, so it shows only large effects. Every rule was tuned on it, so [the comparison](releases-compared.md#surges-simulated) gives fresh schedules.

## Options

| option | result |
| --- | --- |
| Keep the lock | as above |
| Plain trunk reservation: one counter, a mark at two thirds of a slot, no crash test. An earlier trial, not kept | 30, 28, 22 to 27 and 19 to 21 carriers a core on 4, 8, 16 and 24 cores. But 59 late surges in 2,000, against 14 |
| **Trunk reservation with the whole ledger in counters** | below |
| A hybrid: the same, with one core deciding in order all that is above the mark | Built [for the simulator only](paths/ordered_excess.patch), where handing requests over is free. Late in 8 of the set against 10, with the same throughput. Bystanders refused: 2.6% against 3.7 in `wide-surge-bystanders`, and 1.2 against 2.6 in `stadium-cores-waste`. That is not worth a core whose stall stops the host's answers |

The lock protected little that had to change together. Each sum of the ledger became a word that carries its slot's number, so nothing is cleared and a stalled core holds nobody up.
Each shard runs its own copy of every learner on the host's sums, so there is no leader either. Only the slot's total and the link's bytes are tested and booked in one step; the other sums can overshoot by one block for each shard that races.

Live, `bench server` on 24 cores holds 15.8 carriers a core against 7.3, in one run each. On 4 cores the best of three is 33 for both, so a large server still does half as much a core, and the lock was not the only cause.

It did not get smaller: 2,780 lines, against 2,600. The aim was 2,000. What the lock's removal saved went into the counters, the states of an attempt and the causes of refusals. The plain trial is far shorter, and its price is the crash test.

## Tokens pay for what is asked

On a full pool a surging site is granted under twice what a bystander is, so no rate tells them apart quickly. It asks for 27 times as much. Halving the rate had given 2.7% in `sim-admit-wide-surge-bystanders`, at a cost of 0.3% at normal load.

| | 0.2.0 | now |
| --- | --- | --- |
| `wide-surge-bystanders`: bystanders refused | 61% | 3.4% |
| `uplink-surge-blanks-downlink`: blank, and bystanders refused | 19%, 18% | 0.1%, 0.1% |
| `overload-both-ways`: uplink delivered | 2.5 Gbit/s | 3.85 |
| `downlink-surge-neighbour`: the worst bystander's blank slots | 53% | 10%; 5 was asked |
| `stadium-cores-waste`: cores busy, and bystanders refused | 60%, 9.6% | 64%, 2.3%; 75 and 2 were asked |
| `half-idle-refuses`: PRBs refused | 25% | **41%**; 4 was asked |
| `capacity.yaml` at 120 sites: refused | 101 sites held | 0.11%, at 84% busy |

The last two misses are the crash test: a burst of a slow decoder's large blocks is most of what its standby could take over, and closes that standby. Lending two slots of time to every site with tokens gave 12% in `half-idle-refuses`; lending one took the late schedules from 15 to 29 in 187. The promise comes first.

A site that asks for ever is excess for ever, so it needs a floor. At first only its oldest block was owed, and in 40 of 6,886 disaster schedules a site on a one-core server got no ACK for 40 ms: the oldest was too large to pass the crash test. With its smallest owed too, and no crash test after 16 refusals, it is 7 in 20,000.
In the two that were traced, heartbeats and polling left the server a quarter of its core or less.

## Lateness through a crash

| step | late, of 187 or 385 |
| --- | --- |
| First version: a standby expects the share of a plan that was last granted | 15 of 187; 0.2.0 has 4 |
| Waiting for all plans; telling the standby sooner; a lower mark | 11 to 15 of 187 |
| **It expects at least the most that was lately granted**, since the two took turns at granting all and nothing | 7 of 187 |
| No cores held back for repair after a crash, against **up to 0.2** | 24 against 10 of 385 |
| The downlink may use half of the time kept for a repeat, against **none** | 18 against 12 |
| Small carriers always go, against **only within that time** | 14, one of them with 1,252 late slots, against 9 |
| Rounds up to 125 us apart, against **100**. It saved 3% of a carrier-slot, live | 19 against 6 |
| With all of these | 10, with 6% less uplink than 0.2.0, and 14% of the downlink blank against 20% |

**Wrong guesses.** That naming stalled shards caused lateness on one-core servers: switching it off changed nothing. That the fast path could use the port's rule for a slot's first block: it let a whole batch through.
That offers need no news of room: they do not, but only once the owner counts plans that are not here yet, what it offered last time, and the crash test. Until then an idle standby got nothing while a busy one overflowed.

### What the set hid

It had only pools that run out of cores. On 5,000 whole schedules (from 95000000) that build was late in 36, against 0.2.0's 22, mostly where a shard runs out: small MTUs and wide links.

| change | late |
| --- | --- |
| Waiting for all plans near a limit. It also refused 7 to 10% of `wide-surge-bystanders`. Taken out | 36 |
| And booking an offered block's packets at its owner. Taken out | 42 |
| That, without naming stalled shards | 42 |
| That, with **small jobs stolen from a core whose rounds are long** | 33 |
| And **a shard booked less full**, to 75% and for 1.1 slots | 23 |

So the cause was the new rule for stealing: a core that spends most of its time in rounds took 600 us over a queue of small jobs that no thief would touch. The shipped 77% and 1.2 slots are a step back from the last row, which failed the floor on blocks in flight of `takeover-2000`.
On fresh schedules it is 30 against 26, so no better than 0.2.0. The same search found users stuck on swamped one-core servers, where an owed block cost hundreds of milliseconds of waiting; that wait is now bounded.

**Live it is not mended.** Past its limit the pool refuses 90% and stays there, and one such run was 99.82% on time. The cause is not isolated.

## Stalls

Every core stalls for 3 ms, 13 times a second, for 0.3 s (`sim-server-cores-stall`). With the standby told only of answers that have left, 23, 10 and 10 slots are late on three seeds. With heartbeats also naming a shard whose turn is 300 us overdue: 0, 1 and 0.
The dealer is in shard 0, so the same bit moves its children on. Moving the dealer to the heartbeats' queue was not built: it would have had to poll as often as a shard.

## The link

| governor | `link-dips`, refused | `link-falls`, late slots |
| --- | --- | --- |
| 0.2.0: cut by the queue's growth | 92% | 264 to 506 |
| The most that the pool received behind the queue, restored if the queue then drains twice as fast | 36% | 343 |
| **Restored whenever twice as much arrives later** | 5.9% | 355 |

The brake empties the queue before a dip ends, so there is no burst to see; the evidence comes five slots later, from the first new grants. One host's bytes say little about a shared link, so they are summed up the dealers' tree.
`switch-stutters` refuses 2.7% on its own seed, and 11.5% on the next. Two faults came from the unit tests: a shallow queue that never grew was never cut, and was slowly learnt as the path's own delay; and the first sample of a fall was of the link before it.

Late downlink was sent at twice its rate to make the gate. With a slow encoder every site was late at once, and the switch dropped 20,000 packets in `downlink-floods-switch`. It is now sent faster only as far as the link has room, which drops none, and blanks 85% of that surge where 67% was.
