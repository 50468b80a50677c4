# What a capture holds

**Problem.** Captures must open in the Wireshark that Debian 12 ships (4.0.17). Its O-RAN dissector reads only the first of
concatenated messages, and takes the sample width from a preference rather than from udCompHdr. Our widths differ by block on
the uplink, and by symbol on the downlink even for one block, since pilots are QPSK.

| option | result with tshark 4.0.17 |
| --- | --- |
| Datagrams as they are, in UDP | not built: the first message is our envelope, so no O-RAN field would show |
| A frame for each message, bytes as sent | 4,236 frames flagged in 2 MB of `small.yaml` with the default preferences. No preference can fix it, as there is no one width. Clean only with a fixed uplink width and an all-QPSK downlink, which a test does |
| The same, with values sign-extended to 16 bits | none flagged in 20 MB, and every value and exponent reads back. The first 2 MB held 121 datagrams rather than 544 |

**Choice.** Widen by default, say so when the file is written, and keep `--pcap-as-sent`. The first version had it the other way
round, on the view that a capture should be the wire. But the first thing a user would then see is a screen of "Malformed Packet".

Frames are Ethernet type 0xAEFE rather than UDP: they are synthetic once split, and this type needs no "decode as".

**In a live run** the switch copies datagrams to shared memory, and the launcher writes the file at the end. A file written by the
switch would put system calls on the slot path, and lose its tail when a scenario kills the switch. A record is claimed by setting
its size in one compare-and-swap, so a writer that dies leaves a hole that can be skipped.
