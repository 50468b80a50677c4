# One test for the cores

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

**Problem.** On the busy hour, 0.6.0 carried one carrier a core with the cores 11% used. Five tests each kept a reserve, and none knew the TDD pattern. A site without tokens got one slot of the cores in five, a shard had 1.2 slots for five slots' packets,
and the downlink was forecast as its mean, though DDDSU hands none in during the first millisecond of an uplink burst.

**Decision.** The library `cores` has one running sum with one margin, and forecasts each slot of the pattern ([the rules](#cores)). [Credits](credits.md) came with it. Figures are simulated unless marked.

## Why the prototype was late

A prototype with one test had a margin of 0.4 of the booked jobs, and broke promise 5 in 4 of 600 surges (seeds 7810099, 7810330, 7810374 and 7810527). All four have servers of one or two cores, on UDP with an MTU under 4,000. Three are late only after a crash.
Two were traced slot by slot, in the first draft of this ledger, which failed on them too. Packets and downlink were most of the work there, so a share of the jobs is almost no margin. Refusals and polling grew by 0.15 cores after four slots had been granted.
In 7810527 one shard's plans waited up to 800 us, while a floor for the downlink kept that shard full. So the margin is now a time, a crash costs up to 0.2 cores, a shard may delay its next uplink slot by only 100 us, and the downlink's floor holds only against the margin.

## Each change

PRBs refused, in %, on one seed of 0.08 to 0.1 s. A is `sim-admit-tdd-cores`, and B is `capacity.yaml` with DDDSU at 100 sites. *Hard* is nine surges that a draft or 0.6.0 had failed, so it is no fresh test. Each row keeps those above it.

| change | A | B | hard, broken |
| --- | --- | --- | --- |
| 0.6.0, which also blanks 2.6 to 2.7% | 29.0 | 57.9 | 2 |
| One sum, a head start of 250 us, 1.5 slots for a shard's packets, and a floor for the downlink | | | 7 or more |
| The floor holds only against the margin, and a shard's lag counts as backlog. Nothing is blank | 5.6 | 13.5 | 4 |
| A shard has 45% of the window, but not the next uplink slot's time; forecasts by phase; 0.2 cores for a crash; a forgotten booking of the port | 1.4 | 7.6 | 0 |
| Only what does not fit is offered to the standby | 1.4 | 5.8 | |
| A head start of 450 us | 0.6 | 0.6 | 1 |

A block's serial part now also counts after a partner's crash. That took `sim-admit-three-surges-and-brief-crash` from 11 broken seeds of 60 to 5, where 0.6.0 has 3.

Close calls were played live by themselves, once, in a surge with a crash on UDP. The two surges were 0.09 and 0% late with them, and 0.31 and 0.37% without. They cost 9% of the uplink there, and 13% on DPDK.

## Result

| simulated | 0.6.0 | now |
| --- | --- | --- |
| 1,000 fresh surges (`--seed 6400000 --mixed 0`) that break promise 5 | 0 | 1, with 9 late slots |
| 700 more (`--seed 5100300`), one of which was among the hard ones | 1 | 5 |
| 800 fresh disasters (`--seed 6500000`) that fail, or leave a site unserved | | 0 |
| The most sites that `field.yaml` holds, over those with no admission through a crash | 53% | 62% |
| The same for `capacity.yaml` with DDDSU | | 83% |

So it breaks promise 5 more often than 0.6.0, where the aim was no more often. Four of the six have TDD. One of those has no crash, and overflows the switch's queue (seed 5100657).
That led to [a wider margin](#a-wider-margin). The figures of this section are from before it.

The aim for the last two rows was 85%. At 44 sites of `field.yaml`, the servers refused almost only in the run's first uplink slot. Its samples are fully stretched, since no load has been seen, and the whole stretch comes off the window.

Live, on `busy-hour.yaml`, by turns, in runs of 1.5 s on one or two seeds. The host was an AMD EPYC with AVX2 only, and its virtual CPUs waited for their host. Neither version *carried* even one carrier a core there, so the aim of four times 0.6.0 is not shown.

| carriers a core | uplink, Mbit/s a carrier of about 16: 0.6.0 | now | blank, %: 0.6.0 | now |
| --- | --- | --- | --- | --- |
| 1, DPDK | 12.6 to 13.7 | 13.0 to 14.0 | 18 to 27 | 0.9 to 12 |
| 2 | 10.5 to 12.1 | 11.7 to 12.8 | 11 to 12 | 0.8 to 1.9 |
| 3 | 6.6 to 7.6 | 8.9 to 9.6 | 11 to 13 | 1.0 to 2.5 |
| 4 | 5.8 | 6.8 to 7.0 | 8.6 | 1.6 to 1.7 |
| 1, real UDP packets | 10.3 | 12.6 | 16 | 0.5 |
| 2 | 7.1 | 7.8 | 17 | 2.0 |

The pool's own late slots were at most 0.01% in both. But more slots were late where the rig was late too: a median of 2.8% against 1.7. All ten runs now passed the 1% of those that promise 5 allows, and five of nine did in 0.6.0. A fuller window absorbs less of a site's delay.
On four two-core servers at 10, 12 and 16 carriers a core, it delivered 9.5, 9.0 and 5.4 Mbit/s a carrier against 9.9, 8.0 and 4.5, and blanked 3.7 to 6.3% against 3.0 to 5.3. Both versions broke promise 5 in a surge with a crash on that host.
On a quiet host of that kind, a draft delivered 14.6 at four a core, with the cores 52% busy, where `policy: fifo` collapsed to 7.5. 0.6.0 was not played beside it.

## A wider margin

Thirteen schedules that had been late at some commit were played with each constant changed. Nearly all have servers of one to three cores, or a small MTU, on UDP. Ten of them were late at the start.
*Crowding* shortens a slot's head start by twice the uplink work of the two slots before it.

| change | late, of 13 |
| --- | --- |
| A head start of 200 us; none | 9; 5 |
| A shard's packets get 25% of the window, and not 45 | 8 |
| 80% of the window is booked, and not 92 | 6 |
| Crowding | 7 |
| With it: 65% of a shard's core; no loan to the downlink; close calls from 65% of the window | 4; 4; 7 |
| With it: 90% of the cores, and not 94 | 3 |
| With it: 86% of the cores | 0 |
| The same, with a head start of 500 us and up to half of the window | 0 |

So the host's rate was what was too hopeful, more than any one window. Why it is was not traced. With 86% alone, `sim-admit-tdd-cores` refused 2.5% where 1 is allowed. The longer head start took that to 0.6%, so that case is tuned to.
With crowding and 86%, 1 of 1,000 fresh surges was late (`--seed 9210000`), against 6 of 1,000 others before (`--seed 9200000`).
With the longer head start too, 2 of 1,000 more were late (`--seed 9230000 --mixed 0`). 0.6.0 was late in 2 others of those, and delivered 5% more blocks. Bytes were not compared, and data that waits for a credit merges into fewer blocks.
TDD is still worse: of 7 late surges among 700 with DDDSU, 5 stay late with the wider margin.

The margin came on top of a quiet host's 0.4 cores, so one-core servers refused 42% in `sim-upper-away-while-users-leave`, which failed. That allowance is now at most 31% of the cores, which leaves such a host about what it had, and 17% refused. The searches above were before this.

## What failed

- Taking a partner to leave as much here as this host leaves it, in place of the bound of half its time, carried 4% less in 81 surges and was no safer.
- Booking 98% of the window, or giving excess the head start, each broke one more of those 81.
- Offering a block that would only queue carried 2.5% less in 104 surges, and refused more bystanders. It is deleted. An owner with two standbys no longer finds the idler one first, and the test of that refused 6 blocks of 120 without it.
- It is not half the size. The library and its adapter have about 1,080 lines and 31 constants, where the ledger, the meter and their books had about 900 lines. The rules for starved blocks and for the downlink all stayed.
- Decoding in parts stays. A block keeps its size for life, so one that a slow host refused for good would leave its user stuck.
- `sim-admit-half-idle-refuses` refuses 22%, where 4 was asked, and a stadium leaves the cores 53% busy, where 75 was asked.

Not tried: learning the packets' cost apart from the jobs', and counting a stretched window of samples from its start.

## The exact rules in 0.7.0

There is no lock. A host's shards share only counters, one set for each slot, and each shard answers its own sites from them.

### Who goes first

Each site has a token bucket in each direction, 128 slots deep, which fills at 75% of an equal part plus a part by load. Tokens pay for a site's demand.
In the uplink that is what it was granted and what still waits in its devices, so a surge soon runs out, and a refusal costs a site nothing. In the downlink it is what was handed in.

| class | answered | may use |
| --- | --- | --- |
| Conforming: the site has tokens | at once | all that passes the test, while its bucket is half full |
| Excess | after the link's dealer, each shard taking its part of what is left | only time that does not delay the next uplink slot; one block may cross that mark. Under TDD that is often the whole window |
| Owed: the recovery of lost blocks, and a site's oldest and smallest blocks, up to an eighth of its rate of cores and half of its rate of link, or one in 64 slots | first | as conforming. After 16 slots of refusals, the margin too, and a block may cross the shard's mark. One then passes any queue if its host has granted nothing in the booked slots |

A block that does not fit its owner is offered to the site's standby, which gets the samples anyway.
A standby holds its own refusal back while the site hears the owner, until the owner's answer must have left.
A retransmission is priced for each reception that it combines, and a part that has passed adds none. A block that one server cannot decode in time is decoded in parts, over several attempts. A part is at least half as much work as the block's packets. The code blocks that have passed are kept for as long as plans name the block.
One whose parts need more attempts than its site keeps takes one more, to become its own third copy.

### Cores

A slot's *window* runs from its last sample to its last useful result, which is 1,310 us by default, and starts later if its samples are stretched. 92% of it is booked, and idle cores start up to 500 us sooner, on the samples that come first. That head start shrinks if the two slots before it have uplink work. If they can have none, the cores also work during a stretch, on all but each site's largest block.
Jobs run earliest deadline first, so there is one test. These must together fit in the window:

- what earlier slots leave undone, starting from the jobs that are really unfinished;
- the slot's own work, with the packets that the server gets as a standby;
- what later slots put ahead of it: their packets, and the downlink that is handed in meanwhile. Both are forecast for each slot of the TDD pattern;
- a margin for the loss of one server of a pair, or of its rack.

| who is lost | the margin |
| --- | --- |
| This server | `pool.silence_us`, up to a fifth of the window, and the time to decode the slot's largest block again. That comes first out of the 14% of the cores that is never handed out |
| A partner | What the failure domain with the most has granted for all of the booked slots, while downlink that is not granted yet gives way. A server also leaves a partner no more than half of what the test allows, packets included |

The larger of the two counts. What a host leaves to a partner has a running sum of its own. Only a lone block after idle time goes without a margin of its own. For eight slots after a partner falls silent, its grants are real work, and the test leaves the downlink its time beside them.

A server cannot refuse what its partners grant, and they answer at the same moment as it does. So it books at most half of the window until as many plans have come as for the last slot, or 40% of the time for admission has gone.
It then counts all that its partners were asked for, less what they offer to it, until they say what they have granted. That counts for no more than it grants itself, so two partners that are both asked too much take half each.

A shard's rounds run on one core, so its packets pass the same test there. They must end within 45% of the window, and delay the next uplink slot by at most 100 us.
Readers share the receiving of samples, so that part is divided by the host's cores, or by eight if it has more. Half of the partner's shard is kept for its other sites, if it has any.
The bytes must fit 65% of the port in, or 50% out.

The port's 65% shrinks by what the upper layers hand in beyond their 20%, as they do after a crash, and in proportion to the window where that is under two slots. A slot's first block may be larger, and later slots then wait until it has drained.

The downlink is decided four slots after the uplink beside it. So the uplink leaves it what it has lately asked for: up to 80% of the cores if conforming, and 30% in a surge. It gets more while every booked slot still passes, those that are being decoded too, and small carriers are shed last.
A conforming downlink may take half of the time that is kept for silence. Until a partner is really lost, its grants cannot take that downlink's usual time.
Hedges for a late partner get only what is left, and run after the server's own blocks of that slot.

### What is learnt

The machine's speed is remembered for 128 slots, and the load for 8. A host that is over 15% slower for three slots in a row is taken to be so at once.
A result in the last 15% of its window is a close call. Close calls hold back up to 30% of the cores, which come back over about 256 slots. Since 0.7.1, [a stall's do not count](stalls.md), and [a lasting TDD load may use the 14%](margins.md).

| of | states | sets |
| --- | --- | --- |
| The cores (8) | jobs' time over their table's, on average and in the last three slots; how much cheaper than that a shard's packets are; the unbooked time of shards, and of heartbeats; how long plans wait; how busy the host is; close calls | the work that they do in a slot: 86% of the cores and 77% (since 0.7.1, [68%](prices.md#a-fuller-shard)) of a shard's, less 0.4 cores on a quiet host and 0.2 after a crash |
| Each slot of the pattern (3) | its packets; the downlink that is asked for; what receiving that costs | what later slots put ahead of a slot |
| A site (3) | its demand, what it was served and is owed | its class and rank |
| The link (6) | the empty round trip; jitter; the queue; the most delivered in this queue, and in the last long one; the rate | the grants: none behind a queue of a slot |
| At the site (5) and the endpoint (1) | its grants, headroom, credit, refusals and unanswered slots; its downlink | credits, and the bounds on floods |

While a queue stands and the link delivers something, its rate falls by up to a fifth a slot, towards 92% of what the whole pool receives. It regains 1% a slot or more, but after a long queue only while more is wanted or more arrives. It jumps back once twice as much arrives as did behind the queue.
At most 98% of the link is handed out, and 90% of that down.
