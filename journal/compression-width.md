# A compression width for each MCS

**Problem.** The fronthaul saturates before the cores do, and each bit of width is 15% of a 64QAM block's bytes. Quantisation
noise is about `2.5 / 4^width` of the signal, so what a block can bear follows from its SNR, and so from its MCS.

This holds for one layer. [Several](layers-on-the-air.md#layers-that-arrive-alike) get at least 9 bits.

Loss against OCUDU's uncompressed receiver at 10% errors, over 28 MCSs at 2 and 64 PRBs
(`bench_phy_tables curve --blocks 15000 --seed 21`, with `--width` or with `adaptive_width` changed).

| widths | mean | worst |
| --- | --- | --- |
| 16 | -0.19 dB | +0.02 dB |
| 9 | -0.18 | +0.02 |
| By modulation: 4, 5, 7, 8 | -0.13 | +0.03 |
| By MCS: 4, 5, 6 from MCS 11, 7 from 18, 8 from 24 (chosen) | -0.11 | +0.06 |
| One bit less than that everywhere | +0.14 | +0.52 |

Going by MCS rather than by modulation saves a bit on 11 of the 28 MCSs for 0.02 dB. The next bit costs a quarter of a decibel
and breaks the 0.2 dB limit. The decoder has since gained about 0.17 dB on every row, which would still leave that worst case
outside. Compression rounds to nearest, in the same multiply that scales.
