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

The encoder was then about 0.6 us a carrier-slot, so I stopped. Narrower vectors for middle sizes gained less than I expected.

## The busy hour's blocks

In a replayed server with AVX2, encoding and its CRCs took nearly as long as decoding. A prototype kept the columns in registers and rotated them by byte permutations, with three code blocks in flight. It measured 0.76 of 0.7.1's downlink on Zen 5, but was intrinsics for AVX-512 VBMI alone (commit fde4ed09).

These are shares of 0.7.1's time, each row with those above it. Builds took turns in one process on a loaded Emerald Rapids, with warm caches, and [the method](decoder-ending.md#method) is the decoder's. Ratios repeat to about 0.03.

| | AVX2: 1 to 4 PRBs | wider | AVX-512: 1 to 4 PRBs | wider |
| --- | --- | --- | --- | --- |
| the prototype | 0.94 | 1.01 | 0.85 to 0.90 | 0.85 to 0.89 |
| ... without its register encoder | the same | the same | 0.94 | 0.99 |
| Graph 1 at Z 384 compiled in | 0.96 | 0.90 to 0.93 | 0.96 | 0.84 |
| Both CRCs from one pass, and tighter loops | 0.96 | 0.85 | 0.96 | 0.79 |
| No prefetches of the block or the planes | 0.95 | 0.81 | 0.95 | 0.75 |
| **No routine of its own for Z up to 128** | **0.96** | **0.82** | **0.94** | **0.75** |
| the last row with cold caches | 0.94 | 0.89 | 0.93 | 0.83 |

In the replayed server, the encoder and CRCs had 0.85 to 0.88 of the prototype's samples with AVX2, and 0.96 to 1.00 with AVX-512. So there is one encoder, in Highway. Small blocks with AVX-512 pay up to a tenth for that.

- **The compiled graph.** Edges whose shifts differ by whole bytes are added as plain loads, and each of the eight classes is shifted once. A core row then takes about 95 instructions with AVX2, and not 190 (by count). Under the sanitizers the file takes 230 s to compile, and took 90.
- **One pass for two CRCs.** The three generators' product has degree 64. Data that are folded modulo that keep every CRC, so a code block is folded once, and only the last reduction is done twice.
- **The prefetches** were for a block that another core had written. The encoding job now reads it first, for its keyed check.

| what lost | result |
| --- | --- |
| The core rows' lengths compiled in for every Z | small blocks 0.90 warm, and 1.01 cold |
| ... and eight extension rows too | 0.91 warm, and 1.10 cold. Code that is seldom run must be short |
| Four code blocks interleaved by words, or eight by bits | not built: by count, the transposing costs most of what the rotations save |

**Block sizes** came from a table of 244 kB, and 60% of `make_pusch` waited for it. The prototype worked them out and was slower, at 0.54 us against 0.43. Without the maths library that takes under half as long, so now only blocks of up to 4 PRBs have a table. The gain was too small to show in the replayed server.
