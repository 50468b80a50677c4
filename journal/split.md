# Where to split the base station

**Problem.** Kestrel has one 100 Gbit/s fronthaul for 960 carriers: 6.5 kB a carrier-slot. The more of the physical layer
is pooled, the more crosses that link. The split has to leave the decoder in the pool, since that is the cost worth sharing,
and still fit.

## Options

Uplink, one layer, at Kestrel's 3% mean load. Only the 7-2x rows were built; the others are arithmetic.

| split | stays at the radio | crosses the link | Gbit/s |
| --- | --- | --- | --- |
| 8 | RF | time samples, 16 bits | 3,775 at any load |
| 7-2, whole grid | FFT | all subcarriers, 9 bits | 1,644 |
| 7-2x, 9 bits | FFT, section selection | scheduled PRBs | 49 for samples alone, before retransmissions |
| **7-2x, a width for each block** | the same | scheduled PRBs, 4 to 8 bits | **44, simulated, with retransmissions, plans and every header** |
| 7-3 | also equaliser and demapper | 8-bit soft bits | 48 bits a 64QAM subcarrier, against 13 to 15 in 7-2x |
| 6 | the whole PHY | transport blocks | 10, and nothing is pooled |

## Choice

7-2x with block floating point at a width for each block up, and modulation compression down. It is the only option that
fits and pools the decoder. [compression-width.md](compression-width.md) has the widths and what they cost in SNR.

Two things followed that were not reasons at the time:

- The standby gets the compressed samples from the switch for free, so they are the HARQ soft state too. See
  [takeover.md](takeover.md).
- A refusal has to reach the radio unit before the samples leave. At 44% mean use, a surge of five times fills the link long
  before it fills Kestrel's cores: in the stadium the link is 94% full while the cores are under 15% busy.

## Framing

Messages are real eCPRI and O-RAN, and that has a price. A U-plane message covers one symbol, so a block of 2 PRBs at 6 bits is
532 bytes of samples in 14 messages with up to 270 bytes of headers. A C-plane message has one compression header, so with a width
for each block each block gets a C-plane message of its own. The radio unit acts on those messages, rather than on a private
copy of them: a block is admitted by its C-plane section and by nothing else.

O-RAN's frame number wraps every 2.56 s, so each datagram also carries the 64-bit slot under its keyed check. The planted bug
`wrapped_slot` shows what happens without it: a replay 2.56 s old goes on the air.

**Wrong guess.** We expected the link's bytes to be the scarce thing everywhere. On one machine they are not: what limits a server is
moving those bytes between its own cores. See [the-turn.md](the-turn.md).

## The exact rules in 0.7.0

### An uplink slot

T is the end of the slot on the air. Times are for the defaults; `protocol/timing.cpp` derives them from the deadline, the leads and the fibre.

| When (us) | Step | Code |
| --- | --- | --- |
| T-1500 | The site sends its plan to the pair | `ru/uplink` |
| by T-1155, or T-615 if it waits for link bytes | The owner grants or refuses each block | `server/admission/uplink_admission` |
| T-400 | The standby admits, unless the owner has said that its answer has left | the same |
| T to T+500 | The site sends the granted samples, evenly paced, to both servers. Under TDD it may take longer | `ru/uplink` |
| on arrival | Both keep the datagrams unread. The granting server queues a task for each code block, the cheapest first within a slot | `server/uplink/decoder` |
| then | It verifies the block, holds it and copies it to its partner, which holds it, passes it up and sends the ACK. After a NACK, both keep the samples | `server/storage/store`, `soft_store` |
| T+1430, or once the other is silent | The partner decodes what has no result, as far as it has time, cheap blocks first | `server/uplink/uplink` |
| T+2000 | Every attempt without an ACK ends as a NACK | `ru/uplink` |
| within a slot of the ACK | The site reports each user's *mark*: how far it is acknowledged without a hole. It repeats up to 256 unanswered marks a report, in turn, or 8 while the upper node is silent | `ru/mark_reporter` |
| then | The endpoint delivers blocks below the mark, in order, and confirms them once the application has synced. Only then are the three copies freed | `upper/stream`, `server/storage/releaser`, `ru/custody` |

A datagram costs more than all that a site's slot has to say, so messages wait for company: grants for a downlink datagram until T-700, and ACKs for the rest of their slot's until T+775.

### A downlink slot

S is the start of the slot on the air.

| When (us) | Step | Code |
| --- | --- | --- |
| S-1500 | The endpoint hands the slot's blocks to both servers | `upper/endpoint` |
| by S-1225, or S-675 if it waits for link bytes | The owner admits each carrier, and queues a job that encodes it into whole datagrams | `server/downlink/downlink` |
| S-1130 to S-630 | It sends them, evenly paced | the same |
| S-320, or S-880 if the owner is silent | The standby encodes and sends what the owner has not, if it has time | the same |
| S-50 | The gate airs each carrier that is whole, and blanks the others | `ru/downlink_gate` |
