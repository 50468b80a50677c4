# Samples that are checked by whoever reads them

**Problem.** In 0.7.1 a shard checked every byte of every datagram of samples, on both servers of a pair, and then copied the samples out from between O-RAN's headers. That was [about 10 us of a carrier-slot](roofline-of-0.7.md#where-the-time-goes) on Zen 3, on the one core that has the shard, and just when a slot's decoding should begin. The standby decodes under 1% of what it checked.

**Design.** A block's samples travel in *runs*, with no header between them (`fronthaul/uplane.h`). Each run is a *parcel*: it has a tag of its own, and the datagram's tag covers only the head, which lists the runs and their tags (`node/parcels.h`).
A shard checks the head, and keeps a hold on the frame. The decoding job checks each run as it gathers it, on whichever core it runs. A standby checks a run only if it hedges the block, or keeps it as soft state.

The price is that the U-plane is no longer O-RAN's on the wire. `--pcap` converts it, and a raw capture needs a tool around `for_each_oran_message`.

## What the prototype measured

These are live runs of `busy-hour.yaml` at true time on a noisy, shared Zen 5, at five carriers a core, with three seeds by turns. *Outside* is the busy time less the PHY's samples. The prototype had all the changes of the next table.

| | us a carrier-slot | outside | PRBs refused, % |
| --- | --- | --- | --- |
| 0.7.1 | 54.6, 52.7, 49.6 | 35.1, 32.9, 29.6 | 45, 36, 23 |
| the prototype, on DPDK's memif | 49.0, 42.6, 45.1 | 29.5, 23.7, 24.0 | 23, 6, 7 |
| the prototype, on the rig's card | 45.7, 38.6, 36.1 | 22.9, 19.3, 15.6 | 18, 1.1, 0.9 |

**Its aim of 10 us outside the PHY was missed.** Five a core was carried in 3 runs of 4 on the card, in 2 of 3 on memif, and in none of 3 by 0.7.1. In one run each, `capacity.yaml` at twelve a core went from 20.4 us to 19.9 on memif and 16.9 on the card, and real UDP packets from 80.0 to 72.6.

| change | the whole server | instrument |
| --- | --- | --- |
| Each run is a parcel, and has no O-RAN headers | 0.926 | duel |
| One pass checks, gathers and prefetches, and the tag's AES is inline | 0.976 | duel |
| The downlink goes to the owner only, and states its encoded size | 0.980 | duel |
| A plan's entry needs no look-up of soft state | 0.986 | duel |
| The encoder's prefetch is paced | 0.987 to 1.0 | duel |
| **The rig alone:** `fronthaul.driver: card` lends the rig's frames in place | 3 to 9 us less than memif, which then copied each frame | live |

The card runs none of DPDK's code, and leaves out a driver's work (0.4 us, est). So it is not the default.

A takeover took 306 and 330 us in 0.7.1, 346 and 336 on memif, and 266 and 267 on the card. Each figure is the median of 10 to 20 kills.

By stage timers, which add 1 to 3 us, this was left on the card. The floors are estimates. [Rounds and blocks](rounds-and-blocks.md) goes on from the last two rows.

| | us | floor |
| --- | --- | --- |
| samples: heads, then check and gather | 1.7 | 0.9 |
| receiving and joining; checking the rest | 2.3 | 0.7 |
| sealing and sending | 1.8 | 0.6 |
| around the encoder | 1.2 | 0.3 |
| each block: plan, runs, job, copy, confirmation | 5.2 | 0.7 |
| rounds, timers, heartbeats, scheduler | 4.6 | 0.3 |

## What lost in the prototype

| tried | result |
| --- | --- |
| Warm memory for each core, in place of a job's scratch | 0.994, within the duel's noise |
| Several code blocks a step | 1.007 |
| Non-temporal prefetch | It did not keep the shard's state in the cache |

**Wrong guess:** that taking out memif's copy of 10 us would save 10. The next reader then waits for memory. On that host a cold line takes 290 ns, and 256 kB of state has left L2 after 2 ms of mere spinning.

## A damaged run

A shard takes a block for whole before anybody has read it, so damage shows late, in one of two places.

| found by | what happens | as for a lost datagram? |
| --- | --- | --- |
| a job, before the PHY sees a sample | The job ends with no verdict and no measurement, and gives back any code blocks that earlier attempts had passed. The server forgets the block's runs. The partner has a copy of its own, and hedges | Yes, but for the job's check |
| a standby that would keep it as soft state | Nothing is kept, and the retransmission's plan fetches the owner's | Yes |
| nobody, since the partner passed the block | Nothing, and it is not counted | Better: a lost datagram takes the other blocks in it too |

Both count as one of `rejected_datagrams` for each block. No NACK is sent, so the device's MCS and its record of failures do not change. If both copies are damaged the attempt is missed, as if they had been lost.

One thing is worse than in 0.7.1. A sound duplicate that comes after the damaged run, and before its check, is dropped as a repeat. That needs a network that both damages and duplicates the same datagram, or someone on the path, who could as well drop it.

The simulator rejected a damaged datagram whole, so no search had met any of this. It now seals the datagram, damages it, and hands it to a server if its head still passes (`rig/sim/damage.h`). Most bytes are samples, so most damage takes that path.
`tests/sim/damaged_runs_test.cpp` harms an eighth of the datagrams at the owner, at the standby and at both, with the real receiver, with blocks in one run and in many, and through a takeover. It found no fault in the prototype.

**Considered, and not built:** the owner could tell its partner of the damage, which would start the hedge sooner. A lost datagram gets no such help either, and is the commoner fault.

Soft state is never stored, and a third copy holds samples and not datagrams. So parcels changed nothing that 0.7.1 has written, and `tests/released/third_copies_test.cpp` decodes its records.
