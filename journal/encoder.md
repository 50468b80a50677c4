# The encoder

**Problem.** The downlink carries twice the uplink's load, and the rig also encodes every uplink block. Most blocks are small, so
the fixed cost matters as much as the rate.

Nanoseconds a PRB on the default traffic's sizes with AVX-512, CRCs and rate matching included; the least of many runs.

| option | 1 to 4 PRBs | 16 to 273 PRBs |
| --- | --- | --- |
| **Packed bits, only the parity that is sent, planes out** | **68** | **26** |
| ... but every parity row | 131 | 43 |
| ... but 64-byte vectors for every Z above 64 | 73 to 78 | 27 |
| ... and then a plain bit-by-bit interleaver (`encode_block`) | 1,390 | 1,020 |

For scale, OCUDU's `ldpc_encoder_benchmark -T avx2` takes 1.3 us for a graph 1, Z 384 block without CRC or rate matching. A block of that
size is about 15 PRBs, or 0.4 us here with both.

- **No interleaver.** Bit j of every symbol is one run of the circular buffer, so the mapper takes Qm planes, and rate matching is Qm
  copies of bit strings. The last row of the table is a naive interleaver, so it overstates what a good one would cost.
- **No filler bits.** The buffer leaves them out, so a run breaks only where it wraps. The decoder shares that layout.
- **Two kinds of column.** Every lifting size above 64 is whole bytes, so such a column is stored twice and rotated by two loads and two shifts.
  Every smaller one fits a 64-bit word, and is rotated in a register.
- **One CRC routine.** Generators are scaled to degree 32 and folded by carry-less multiplication. It is about a fifth of the time. Without the
  512-bit multiply, large blocks take 44 ns rather than 28, which is most of the gap to AVX2.

The encoder is now about 0.6 us a carrier-slot, so I stopped. Narrower vectors for middle sizes gained less than I expected.
