# What a carrier-slot costs

## The problem

0.1.0 carried 18 carriers a core on loopback bundles, and 0.2.0 carried 21 over DPDK and 10 on real UDP packets. Cores can be about 80% used, so one and a half times 0.1.0 needs about 14.4 us a carrier-slot, and twice needs 10.8.
The profile is flat. Live over DPDK at 21 a core, on a 32-vCPU Zen 5 virtual machine, of 19.5 us under `perf`:

| us | part | us | part |
| --- | --- | --- | --- |
| 5.5 | LDPC decoding | 1.1 | O-RAN messages |
| 2.3 | the memif driver | 1.0 | the keyed check |
| 1.9 | front end and scrambling | 0.8 | the store |
| 1.8 | the rest of the protocol | 0.8 | copies |
| 1.4 | [admission](admission.md) | 0.6 | the scheduler |
| 1.1 | encoding | 0.5 | clocks |

Outside the decoder, most samples fall on loads that miss the cache. About 9 kB come in and 4 go out for each carrier-slot, which turns over a core's L2 in a few slots.

## Measuring

The same run costs 14.5 or 20 us from one minute to the next, and the single-threaded sites move with it, so that is the host. A small change was therefore switched on and off every 2 or 4 ms within one run, with the busy time summed by phase.
With nothing switched, that reads from -0.1 to +0.2 us. Smaller changes were judged by their functions' samples in `perf`, which itself makes a loaded run collapse.

## What paid

| change | saves, us | how known |
| --- | --- | --- |
| The clock from the TSC, anchored to the host's every 50 us | 0.3 | profile |
| Asking for a burst's frames before the memif driver copies them, both ways | 0.3 to 0.4 | both |
| Confirmed blocks in three passes, each fetching for the next; the arena's next block | 0.35 | profile |
| Counters folded once a millisecond; a slot's attempts fetched with its samples | 0.1 | profile |

Rounds up to 125 us apart, and not 100, saved 0.3 us on DPDK and 0.4 on UDP, **and were undone**: [three times as many surges were late](trunk-admission.md). At 27 a core they took refusals from 3.2, 1.6 and 1.0% to 1.3, 0.3 and 0.2% on three seeds. At 170 us they save 0.75 us, and 1.5 on UDP, but more slots were late and no less was refused.

The larger gains were not savings at all: [the rig's threads](rig-threads.md), admission without a lock, and small jobs staying on their core. On the field's traffic it was one wrong forecast. Admission kept time for the packets of the next slots,
as many as this slot's, also where TDD has no uplink. Switching off each of its five tests in turn found that. At 5.3 a core, refusals went from between 51 and 71% to 3%.

## What did not

| tried | result |
| --- | --- |
| Running jobs of under 8 or 25 us inside the round, with no queue | -0.15 to 0 |
| Fetching waiting frames between jobs and when idle, as a card's cache injection would | +0.1 to -0.2 |
| Touching each line of a frame in place of prefetching it; prefetching to L2 only, or past the caches | the same or worse: one core gets about 9 GB/s from memory either way |
| More patience before another core takes a round | -0.05 |
| memif's `bsize`, to avoid a path that takes 32 buffers for each poll | nothing: DPDK 22.11 has no such path |
| 3 servers of 4 cores, for 4 of 3 | about 0.5 less, but it carried no more, and a crash takes a third of it |

Earlier trials found nothing in fixed rounds, bitmaps for receipts, fewer hash lookups, huge pages for the heap, PGO or LTO, and caching scrambling sequences was 0.4 slower. The decoder's lanes are 93% full, failing blocks take 6% of its time,
and giving up sooner costs more than 0.05 dB.

## Not built

| change | would save, us | why not yet |
| --- | --- | --- |
| memif with no copy | 0.8 when tried unsafely, of which prefetching has taken some | The server must be memif's client, so the switch would map each life's memory and copy every frame, on two more cores. Reading the wire in place is unsafe, since a frame could change after its check |
| The standby checks and parses only what it comes to need | 0.4 to 0.8 when tried | A failed block needs its samples at the standby, which is about three site-slots in ten, and a takeover would begin with all the checks. A forgery must not displace the real datagram |
| Encoding into the packet, and demapping from it | at most 0.27 and 0.35 | Both change the interface of the physical layer |

## Datagrams over UDP

The kernel takes 11.6 of a server's 31 us at 12 a core: 4.5 us for each packet sent, and 1.9 for each received. On loopback a sender runs the receiver's half of the stack too. For each site-slot at 15 a core, simulated:

| a server sends | packets | a server receives | packets |
| --- | --- | --- | --- |
| downlink, with the grants | 1.7 | samples, as owner or standby | 3.5 |
| verdicts, grants alone and echoes | 1.35 | plans | 2.3 |
| copies, receipts and heartbeats | 1.8 | the same from its partners | 1.8 |
| blocks for the upper nodes | 0.65 | downlink submissions | 1.7 |

The plan was to go from 13 to 7, and it was wrong about what can be joined. Samples, downlink and submissions are 6.9 packets by their bytes alone, and partners must hear each other every 100 us. A plan leaves on the slot boundary,
so samples that joined it would not be paced. What is left, the owner answering for the standby and fewer batches for the upper nodes, is about 5% of the time, and costs a hop in every ACK. None of it was built, and bundles stay.

## The result

[The comparison](releases-compared.md#carriers-a-core) has the ladders, of 9c3436d. **One and a half times was missed**: 1.0 to 1.2. Single runs had suggested it, at 27 to 30 a core against 0.1.0's 18, but those were from different minutes.
In a quiet period 0.1.0 carries 24, at 12.6 us. That was the wrong guess, and one ladder was cut off at 21 for the older builds because of it. One more is left out: other work was on the machine, and no build passed 21.
On Zen 3, with AVX2 only, a carrier-slot takes 29 to 34 us against 0.1.0's 34 to 39.

The wrong guess about TDD was that 10 ms of delivery could be asked of it. An idle pool takes 20.

0.2.0's `bench server` held 19.4, 19.8, 15.3, 11.1 and 10.0 carriers a core on 2, 4, 8, 16 and 24 cores with AVX2. Its third copy cost 35.7 us a carrier-slot against 34.5, with time stretched 4 times.
