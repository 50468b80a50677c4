# The codec's measurements, case by case

## One code block

The table gives microseconds for one code block at Z = 384, with 6 full iterations. They were measured on one idle virtual Zen 5 core with g++ 12, and load can add half.

Each is the median of 11 runs by turns of `ranpool bench decode` and OCUDU's `ldpc_decoder_benchmark -L 384 -I 6 -R 500`. OCUDU was commit 9b0cfa6, built with `-O3 -march=native`.

| graph, coded bits | OCUDU AVX2 / AVX-512 | AVX-512 | AVX2 | portable |
| --- | --- | --- | --- | --- |
| 1, 9,216 | 33.6 / 39.2 | 3.70 | 5.41 | 111 |
| 1, 25,344 | 190 / 207 | 14.2 | 22.6 | 339 |
| 2, 4,608 | 19.3 / 21.4 | 1.83 | 3.12 | 53 |
| 2, 19,200 | 140 / 148 | 8.35 | 12.7 | 201 |

The portable code is too slow for real time.

## Speed on the default traffic

Nanoseconds a PRB, CRCs and rate matching included, for the default scenario's blocks through an ideal QAM link. About 8% fail at first. Encoding is from
`bench_nr_coding`. Decoding includes retransmissions, and is the least of 20 timings of each block, with its soft bits in cache, on a busy machine.

| AVX-512 | blocks of 1 to 4 PRBs | 16 to 273 PRBs |
| --- | --- | --- |
| decode | 570 | 315 |
| encode | 55 | 22 |

## Error rate

The SNR in dB at which 10% of code blocks fail, with at most 8 iterations and giving up allowed. Both decoders got white
noise through an ideal max-log demapper, each at its own LLR scale, and OCUDU used its own rate recovery. Each figure comes from
6,000 blocks and is good to about 0.03 dB.

| MCS | PRBs | graph, Z | transmissions | ranpool | OCUDU |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 | 2, 14 | 1 | -4.23 | -4.06 |
| 0 | 64 | 2, 224 | 1 | -5.68 | -5.28 |
| 4 | 2 | 2, 44 | 1 | 3.04 | 3.16 |
| 4 | 64 | 1, 256 | 1 | 2.44 | 2.72 |
| 5 | 1 | 2, 28 | 1 | 5.11 | 5.29 |
| 10 | 2 | 2, 80 | 1 | 9.17 | 9.35 |
| 10 | 22 | 1, 384 | 1 | 8.63 | 8.97 |
| 11 | 4 | 2, 176 | 1 | 10.35 | 10.65 |
| 16 | 13 | 1, 384 | 1 | 14.53 | 14.89 |
| 19 | 2 | 1, 72 | 1 | 18.05 | 18.13 |
| 20 | 11 | 1, 208 | 1 | 18.73 | 19.04 |
| 27 | 1 | 1, 52 | 1 | 25.93 | 26.01 |
| 27 | 7 | 1, 352 | 1 | 25.06 | 25.19 |
| 4 | 4 | 2, 72 | 2 | -1.27 | -1.04 |
| 16 | 13 | 1, 384 | 2 | 7.96 | 8.19 |
| 27 | 7 | 1, 352 | 2 | 14.58 | 14.82 |

At 3 dB above that, neither decoder failed any of the 96,000 blocks. Error floors below that are not measured.
