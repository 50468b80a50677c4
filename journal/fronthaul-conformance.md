# Messages that another O-RAN reader understands

**Problem.** Our radio unit and tshark read every message, so the format looked right. Read by the letter, it was not: the C-plane
gave a downlink block one scaler and every subcarrier in all 14 symbols, so another radio would have aired the pilots at the wrong level and
filled the gaps between them. OCUDU's decoder drops a U-plane message with a second section, which is how blocks of over 255 PRBs went.
The radio unit now checks every bit of a description against what it will air, so the two cannot drift apart again.

OCUDU 9b0cfa6's U-plane decoder and sequence checker, on a capture of `small.yaml` at 15% load with a crash (283,000 messages):

| | uplink messages dropped | messages called old |
| --- | --- | --- |
| before | 573 | 153 |
| after | 0 | 0 |

## Describing the pilots

| option | C-plane bytes a block | |
| --- | --- | --- |
| One section | 28 | wrong |
| Two sections with a symbol mask (extension 6 or 12) | 56 | needs another optional extension |
| **Five sections in one message, joined by symInc** | 76 | only the base format and extension 4 |
| Five messages | 140 | |

The downlink's udCompHdr must be 0, and the radio unit took the width from it. It now takes the constellation from the scaler, since
it can air only those four. Waiting for the first U-plane header instead would have left pilots with nowhere to go.

## Samples that overtake their C-plane message

The gate dropped them, and 2 us of jitter at MTU 1500 blanked 175 of 7,014 slots of `small.yaml` (simulated). It now copies them aside
and places them when the slot is due: none is blank, and datagrams that come in order cost nothing more. Keeping the datagram itself
would save the copy, but then a flood of small early messages could pin a datagram's memory each.

## Sequence numbers

I expected the "old" messages after a crash to come only from two servers counting separately. But one server's own stream had them too:
a takeover encodes several slots at once, and each job started from the same number. Numbers are now stamped as a datagram leaves.

OCUDU filters by source address, so its checker sees one sender. Two ways to give a site one unbroken count across senders were
rejected. Handing the owner's count to the standby makes the standby's own stream jump at every hedge. O-RAN's DU_Port_ID would name the sender in the
eAxC, but OCUDU accepts only eAxCs below 32. A restarted server still starts at 0, as any DU does.

## The scale of foreign soft bits

`codec decode` estimated the scale from single soft bits, as if none were repeated, and rounded before combining. It now combines first, in wide
integers. No estimate from the rate can suit version 2 alone, which needs a much better channel than its rate suggests, so five more scales are
tried, and those must also satisfy the parity checks. At seven operating points of 40 blocks each, it passes at least as many as the true scale does.

## The exact rules in 0.7.0

### A datagram

A datagram is a chain of eCPRI messages on 4-byte boundaries, the envelope first, then a 16-byte tag. Fields are big-endian, with widths in bits.

The envelope (type 64) is: sender 16, receiver 16, second receiver 16, series 16, sender's life 32, settings' fingerprint 32, time sent 64 (ns), salt 64, count 32, shard 8, salt's rise 24. The salt less its rise is the sender's *boot*, a nonce for each start. A node is kind 2, number 14.

### The keyed check

The tag is AES-128-GMAC over all before it, with the IV series 32, count 64, under subkey 1. That is then encrypted as one AES-128 block under subkey 2. Subkey N is AES-128-CMAC of N (8), `G` (8), sender, life 32, salt 64 (NIST SP 800-108), under the site's key, or the office's if no site takes part.
For nodes that are started by hand, that key is first bound to the pool: it is the first 16 bytes of HMAC-SHA-256, under it, of `epoch ` and `epoch_ns` in decimal.

A process draws its salt at random. Each thread takes a fresh series every 2^32 datagrams, and the salt rises after 65,536 series (NIST SP 800-38D). So keys do not wear out, and no file or clock is trusted:
90,000 starts with one life number risk a repeat at 2^-32.

### The uplink's O-RAN messages

The C-plane uses section type 1, one message a block. It is the grant, which extension 10 gives to further antennas. A U-plane message is one symbol of one section, with udCompHdr, and may be cut at any PRB.
The eAxC has four fields of 4 bits. The last, the RU port, is the uplink antenna. The CC before it is the carrier's index in its site, and the DU port and band sector are 0. Filter, beam and subsequence are 0.

A block has one section, of only the symbols that it was allocated. At 15 kHz the slotId is always 0. The section's id is the block's index in the plan, plus 2048 if the standby granted it. Its samples are in block floating point, at the configured width.

A PRB count of 0 means the whole carrier. A block of 256 to 272 PRBs has a second section, whose id differs in bit 10.

Messages may arrive in any order. Sequence numbers count by sender, eAxC and plane, from 0 at each start. Timing is by slot, not O-RAN's by symbol.
There is no M-plane or S-plane, and the vendor messages are needed, so an off-the-shelf radio unit would not work.

### The downlink's bits

A server sends scrambled bits, and the site maps them, adds the DM-RS and precodes. A carrier's slot is one string of bytes, with each block's descriptor followed by its bits.

- The descriptor is the one that the upper node submitted. The short form has 10 bytes: layers 8, MCS 8, first PRB 16, PRBs 16 and user 32. A whole PDU starts with a byte of 0, and has 86 bytes for one layer and 209 for four, plus 44 for each reserved pattern. `src/protocol/pdsch_wire.cpp` lists its fields.
- The bits lie in one plane for each bit of a modulation symbol. Plane j has bit j of every symbol, with the layers of each resource element in turn. A byte fills from its lowest bit, and a plane ends in zeros at the next whole byte.

The string is cut at multiples of 32 bytes into eCPRI's Bit Sequence messages (type 1). Each starts with PC_ID 16, SEQ_ID 16, the string's length 32, and the site's run 64. PC_ID is the carrier's index in its site, and SEQ_ID is the part's offset in units of 32 bytes.
So parts may come in any order and from either server. The site airs a carrier's slot only if it has every byte in time.

### Vendor messages

Each holds any number of entries, and is safe to receive twice, late or out of order. An entry is its `fields()` in `src/protocol/messages.h` or `recovery_messages.h`, then `length` bytes if it has that field.

| type | name | says |
| --- | --- | --- |
| 65 | SlotContext | the whole slot number, which O-RAN wraps every 2.56 s |
| 66, 67 | PlanHeader, PlanEntry | a slot's blocks, and the site's pair |
| 68, 69 | Probe, Presence | which servers a site can reach, and whether they reach its owner |
| 70, 71 | Refusal, Verdict | not admitted; ACK or NACK |
| 74 | SampleRun | what the next U-plane messages hold, so that they need not be read |
| 75, 76 | Measure, Measurement | a site wants each attempt's SINR and timing offset; a server gives them. They are in `measurement_messages.h` |
| 77 | KeptFrom | the site has dropped a block's earlier attempts |
| 79 | Pace | when to send a slot's samples, if not in the slot after it. It is in `sample_windows.h` |
| 80 to 199 | | heartbeats, copies, admission, delivery and recovery |
| 190 | ExamPing | a server sends it back at once, so that a site can compare servers. It is in `exam_messages.h` |
| 191 | PartnerProbe | a probe from a site whose pair is split, which also asks whether the server reaches the owner |
| 192 | SizedPing | an ExamPing with filling, which comes back too |
| 200, 201 | AskAired, Aired | which downlink slots an upper node has handed in, and which the site has aired |

### A PUSCH

Plans, fetched soft state and the third copy's records describe a transmission in one form, which `src/protocol/pusch_wire.cpp` writes and reads.
It starts with 6 bytes: the first PRB 16, the PRBs 16, the MCS 8, and two bits each for the numerology, the layers, the redundancy version and the count of earlier transmissions.
That is all of a short form. Any other PDU has 255 for its MCS, and its other fields follow the entry in 41 bytes.

A server checks each PDU by the same rules as its site did. It does not answer one that breaks a rule, but counts it in `bad_messages` and logs the field. The rest of the plan goes on.
