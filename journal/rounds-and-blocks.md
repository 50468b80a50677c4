# What a shard spends on a round, and on a block

**Problem.** After [parcels](parcels.md), rounds and the handling of blocks were about 10 us of a carrier-slot on Zen 5, against a floor of 1 (est). They take half of the cores just when the samples arrive. The aim was a third of that cost.

**Result. The aim was missed by far.** A block's handling costs about a tenth less, and two thirds of the rounds that did nothing are gone. The last verdict of a full slot comes about 100 us sooner.

All figures are of `busy-hour.yaml` on a shared Emerald Rapids virtual machine with no performance counters. There a carrier-slot took 63 to 80 us live.

## Counting first

Timers in a trial build summed each stage, in a live pool of four servers of two cores at true time. They add about 0.05 us each. The prototype played three carriers a core, and the new code four. Admission let about half a block a carrier-slot through in both.
Each column is one run, and other changes came between them. The receiving of frames is one: a server no longer copies them, so it meets them cold.

| us for each block, on both servers together | the prototype | now | floor (est) |
| --- | --- | --- | --- |
| its entry in the plan, with admission's request | 1.8 | 1.75 | 0.1 |
| its runs, and starting its job | 1.9 | 1.6 | 0.15 |
| its result: holding it and writing the copy | 2.1 | 1.8 | 0.15 |
| the copy: checking, holding, the ACK and the relay | 1.6 | 1.4 | 0.2 |
| the receipt and the confirmations | 0.7 | 0.5 | 0.05 |
| closing the slot, which is mostly the standby's copy of failed blocks | 1.2 | 1.4 | 0.15 |
| **all** | **9.3** | **8.5** | **0.8** |

| a shard's rounds in a slot | the prototype | now |
| --- | --- | --- |
| with nothing to read or send | 2.1 | 0.7 |
| that only send | 0.9 | 1.2 |
| with datagrams or results | 3.9 | 4.9, for a third more carriers |

An empty round takes 3 to 4 us. A carrier-slot also brings six datagrams, and each costs about 0.4 us between its keyed check and its handler.

**Wrong guess:** that all of this is waiting for data. `callgrind` counts about 15,000 instructions for a block in a simulated pool, in over a hundred functions, and no function of the shard has 1% of the server. At these times that is under one instruction a cycle, but not far under. So a better layout can win only a part, and the rest needs a protocol with fewer steps.

## Each change by itself

| change | gain | instrument |
| --- | --- | --- |
| Timers ask for a turn only for a slot that needs one (`SiteSlots::advance`). An empty plan opens no slot. A hedge with nothing to start does not ask admission for its slack, which took 2 us | 0.993 outside jobs, and nothing in all. The downlink's timers still woke the shard then | duel |
| The same, live | 0.85 rounds a slot fewer with nothing to do, and 1.2 once the downlink's timers had followed. That is about 1 us at four a core (est) | live, across other changes |
| The tick, the relays and the closing of slots ride with the round that has the slot's plans or submissions | 0.30 and 0.17 rounds a slot, but 1.005 outside jobs in a duel | live, two pairs |
| A held block and its bytes are one record of a log (`BlockLog`). A standby reads two cache lines of an attempt, and a slot's are fetched together. The arena fetches all of a size's next small block | 0.967 outside jobs (0.964 to 0.974), and 0.986 in all. The three were not timed apart | duel |
| Rounds are 25 us apart while a shard is *pressed* | see below | simulated |

### The log

The arena's entry [turned down pages that are freed whole](arena.md), since one block that stays pins a page. So the log has at most 64 segments of 64 kB in a shard. Beyond those, and for blocks over 8 kB, a record is an ordinary allocation. An outage of the upper nodes then costs what it did, and 4 MB more.
Each place keeps its tree, since a census needs a place's blocks in order.

### Pressed rounds

A result waited for its shard's next round, and its copy for the partner's. Each took up to 100 us, though the timing allows 40 for both. Shorter rounds at all times would cost cores. So a shard is pressed only while all of its attempts with no result are past the time of their hedge. No later slot wants the cores then.

These are simulated pools that refuse much of their load, with `simulation.slowdown` at 2.5 for two cores and 3 for three. Each cell has two seeds.

| verdicts, us after the slot's end | p99.9 before | pressed | the last, before | pressed |
| --- | --- | --- | --- | --- |
| 4 servers of 2 cores | 1,559, 1,589 | 1,565, 1,565 | 1,726, 1,754 | 1,645, 1,671 |
| 4 of 3 | 1,700, 1,723 | 1,673, 1,658 | 1,915, 1,867 | 1,774, 1,789 |
| 4 of 3, with cores that stall | 1,708, 1,696 | 1,674, 1,690 | 1,891, 1,955 | 1,827, 1,858 |

Live, p99.9 was 1,875 and 1,908 us without it, and 1,867 and 1,875 with it, which is within the noise. Admission does not sell that time, so it is margin. With `pool.policy: fifo` and far too much load, 17,822 and 13,005 attempts were missed, against 12,638 and 14,173.

A partner learns of a shard's stall from a turn that it has missed. With few timers that could take a slot longer, so a shard with attempts that have no result asks for a turn within 150 us.

## What lost

**Hedges that start just in time** (`paths/patient_hedges.patch`). Each result from a partner put the slot's hedge off, until this shard could only just do all the rest.
Hedges had been suspected of making savings shrink as a pool fills, since a draft with no reserve repeated 110 us a server. **That guess was wrong** for a pool that keeps its reserve.

| hedged blocks | at a fixed time | just in time |
| --- | --- | --- |
| simulated and saturated, of about 31,000 | 83, 50 | 83, 50 |
| the same on three cores, of about 39,500 | 79, 65, 100, 136 | 79, 123, 88, 136 |
| live, of about 57,000, with the suspicions of each run | 606 (406), 528 (381) | 200 (70), 425 (143), 410 (357), 385 (229) |
| 24 searched schedules of full pools | 860 | 882 |

Live they rise with the suspicions, which it does not touch. It may pay if admission ever books work to end after the hedge's time.

## Not built

| option | at most, us a carrier-slot (est) | why not |
| --- | --- | --- |
| Confirmations only outside the uplink's window | 0.15 moved, and none saved | They ride with submissions, and would need a queue |
| Relays only outside that window | 0.3 moved | Each block would be delivered up to 1 ms later |
| A standby that sets datagrams of samples aside unread | 0.5 | It needs some of them in four slots of five, and a takeover would begin with reading them |
| Soft state as holds on the frames, with no copy | 0.5, all outside the window | It pins the card's frames for a round of HARQ. A takeover would begin with the copies, and damage would show too late to fetch the partner's |
| Jobs that are made when their block is granted | 0.4 moved | They would be cold again when the samples come |
