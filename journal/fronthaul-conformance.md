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
