# Equalise in 16 bits, and do not iterate on what is already right

**Problem.** A peak cell's PUSCH (273 PRBs, two layers, four antennas, MCS 27) took 0.8 to 1 ms on one core, of a deadline of 2 ms. The aim was five times OCUDU's speed in each direction, with sensitivity within 0.1 dB.
`perf` gave 29% to the equaliser and 29% to the decoder's rows. Precoding and its grid of levels were 61% of the downlink.

**Method.** Each build's PHY is a shared library. One process loads several, and they take turns on the same recorded blocks, with retransmissions, and with every answer checked. A block's time is the mean of its best three quarters.
Equal builds agree within 1%. The host was a virtual Emerald Rapids at about 2.4 GHz, with a load average near 100 and hidden hyperthreads, so microseconds move by a half and only ratios hold. "AVX2" is that target on the same processor.
Nothing here was timed on an AMD processor, or in a live pool. The cost tables were not fitted again.

## All together

As a share of commit d707f081, over three runs. All but the last uplink row have four antennas.

| blocks | AVX-512 | AVX2 |
| --- | --- | --- |
| peak PUSCH, flat, at 30 dB | 0.39 to 0.40 | 0.36 to 0.37 |
| ... its serial part, the estimate | 0.80 to 0.83, or 74 to 94 us | 0.85 to 0.87 |
| the same at 16 to 273 PRBs | 0.45 to 0.47 | 0.39 |
| peak PUSCH on TDLA30 with offsets | 0.62 to 0.65 | 0.64 to 0.65 |
| ... its serial part | **1.05 to 1.11**, or 161 to 216 us | **1.16 to 1.19** |
| on TDLB100 at 200 Hz, MCS 20 | 0.70 to 0.72 | 0.69 to 0.70 |
| four layers, flat, MCS 20 | 0.53 to 0.55 | 0.51 to 0.52 |
| the busy hour's uplink: one layer, the default sizes, -1 to 22 dB | 0.84 to 0.86 | 0.85 to 0.86 |
| default traffic, one antenna | 0.90 to 0.92 | 0.89 to 0.90 |
| peak PDSCH, four layers, to scrambled bits | 0.75 to 0.77 | 0.87 to 0.88 |
| ... from those to four ports | 0.31 to 0.35 | 0.37 to 0.40 |
| the default sizes, one layer, to scrambled bits | 0.86 to 0.88 | 0.86 to 0.91 |
| ... from those to compressed points | 1.00 to 1.04 | 0.83 to 0.90 |

## Against OCUDU

Its two processor benchmarks, built for this processor and on one thread, took turns with `bench_phy --benchmark_filter=Layers`. Its uplink decodes noise, and so runs both of its iterations. Its downlink is 270 PRBs of 12 symbols, and counts by the faster of its two processors in each round.
Our uplink includes expanding the samples, and our downlink a precoding matrix without zeros.

| chain | OCUDU, us | ranpool, us | times as fast: median and range |
| --- | --- | --- | --- |
| PUSCH, two whole iterations; 5 rounds | 3,020 to 4,520 | 571 to 638 | 6.6; 4.8 to 7.6 |
| PUSCH at 30 dB, stopping early, which is less work | | 319 to 418 | 10.8; 7.7 to 14.2 |
| PDSCH to four ports; 9 rounds | 354 to 590 | 93 to 126 | **4.0**; 3.4 to 5.5 |
| PDSCH to scrambled bits, which is the pool's half alone | | 37 to 55 | 10.6; 9.2 to 13.7 |

**The downlink misses five times.** Precoding is about 45% of it. With 16-bit weights it would take about 50 operations a vector in place of 84, which should come near five. But a sample could then be off by more than the 0.8 of a unit that the tests allow, and the work is the site's. It was not built.

## The roofline

Floors count 512-bit operations, at two a cycle and 2.4 GHz, or at one where only one port takes them. They are for these algorithms, and good to about a fifth. The last column is `perf`'s share of the whole.

| us, peak PUSCH at 30 dB | operations | floor | now |
| --- | --- | --- | --- |
| expanding | 6 for 16 samples | 14 | 32 |
| estimating | about 135,000 | 28 | 70 |
| equalising | 76 for 16 elements | 39 | 70 |
| demapping and descrambling | 66 for 64 symbols | 17 | 45 |
| loading, priming, deciding and CRCs | 1,700 cycles a code block | 50 | 100 |
| calls, and the rest | | | 35 |
| **all** | | **150** | **350** |
| each iteration, where one is needed | 12 for an edge of 64 bits | 81 | 125 |

| us, peak PDSCH of 273 PRBs | operations | floor | now |
| --- | --- | --- | --- |
| CRCs, encoding and scrambling | 650 a code block | 19 | 54 |
| mapping | 72 for 512 points | 5 | 10 |
| precoding | 84 for 16 elements | 43 | 50 |
| **all** | | **67** | **112** |

A busy sibling thread takes part of those ports: the same binary ran up to 1.5 times slower from one minute to the next. The samples alone are 380 kB, which one core fetches in about 40 us.

The busy hour has no large item left. The decoder is 41%, the estimate a third, expanding 9% and equalising 8%. Its blocks are near their threshold, so they need their iterations, and most are of 1 to 4 PRBs.
The survey that waits for a failure, from [the patch](paths/README.md), is still in sight, for about 7% (estimated).

## Each change by itself

As a share of the build before it, with AVX-512 and then AVX2.

| uplink | peak | busy hour |
| --- | --- | --- |
| The decoder's maxima and sign masks on Intel's second port | 0.985 | 0.97 |
| A matched filter in 16 bits, with the Gram matrix made once, and Cramer's rule for two layers | 0.79, 0.78 | 0.95, 0.95 |
| Checks of parity bits that were not sent do not count in the first iteration | 0.82, 0.83 | 1.01, 1.01 |
| Samples expanded 32 PRBs at a time, all antennas in one call, and prefetched from within the equaliser's loop | 0.98, 0.99 | 0.96, 0.96 |
| Soft bits descrambled as bytes | 0.99, 0.95 | 1.00, 0.98 |
| The decoder loads the message where the demapper left it | 0.99, 0.96 | 1.00, 1.00 |
| The CRC is tried after priming, if hardly any soft bit is weak | 0.75, 0.74 | 0.99, 1.00 |
| The estimate: modes, combs and ramp in one pass; no survey of each PRB for pilots that cancel; a still channel weighed once for the strip | 0.93, 0.93 | 0.98, 0.98 |
| The equaliser works a vector ahead, and priming's long rows are unrolled | 0.96, 0.95 | 0.99, 0.99 |
| Two PRBs expanded in three AVX2 vectors, and addresses made edge by edge | -, 1.00 | 1.00, 0.99 |

| peak downlink | its half |
| --- | --- |
| Scrambling in place, and the core parity in registers | 0.79, 0.96 |
| Long rows unrolled, and code blocks encoded where they lie | 0.94, 0.99 |
| Shifts by a vector, and the next code block's lines prefetched | 0.98, 0.97 |
| Precoding from the points, with three products for a complex one | 0.47, 0.47 |
| The ports take turns | 0.88, 0.94 |
| Mapping by transposing bits | 0.93, 0.83 |
| Levels and precoded pilots are looked up | 0.86, 0.97 |

The two changes to when the CRC is tried are half of the peak's gain, and they need a signal well above the highest MCS's threshold. On TDLA30 at 30 dB they gave 0.94 and 0.98.
A pass after priming has no parity check behind it, so it is only for code blocks of a block that has a second CRC.

## Accuracy

Both builds climb a staircase to 10% errors on the same blocks, fades and noise. The 156 points have 1 to 4 antennas and layers, 2 to 100 PRBs, MCS 2 to 27, four channels up to 400 Hz, and the ten kinds of interference at 0 and 30 dB.

| dB lost | mean | worst |
| --- | --- | --- |
| AVX-512 | 0.000 | 0.06 |
| AVX2, another seed | 0.003 | 0.20, and then 0.07 |

The 0.20 is one antenna at 400 Hz, near its error floor, where the staircase wanders. On 24 new seeds, each three times as long, that point lost 0.003 +- 0.005 dB.

## What lost, and wrong guesses

- **Rotating the encoder's columns by two permutations**, so that no load straddles a line: 0.99, for a third kind of column.
- **That the decoder's rows were bound by one port.** The count promised a quarter of their time, and they gained a twentieth.
- **That memory held the receiver back.** The three changes that shrink its working set gave 4% together. Counting iterations gave far more: 98% of clean code blocks took two, only because a third of row 3's checks fail by chance at MCS 27.
- **Not built: final taps for each subcarrier**, which need 36 operations in place of 76. At 30 dB even 10 Hz of Doppler counts as drift, and taps for several layers are not linear in time. It would have been a second path, for still channels. [It was built later](one-estimator.md#the-equaliser).
- **Not built: unpacking inside the equaliser.** It spares one store and one load a vector, which do not use the vector ports, and it would put the compression's format into every kernel.

## Accuracy against the standard and OCUDU

Each row is a command of `bench_phy_tables`, on generated signals with adaptive compression unless it says otherwise. OCUDU is [built as for the codec](codec-measurements.md), with its default estimator and 8 iterations. Decibels are for 10% errors at the first try.

| command | result |
| --- | --- |
| `conformance --blocks 1500` | TS 38.104 table 8.2.1.2-7 asks for 70% of the greatest throughput. Its six rows reach 88% to 100%, and OCUDU 84% to 97% |
| `layers --blocks 1500` | That table's four rows for two layers on two and four antennas reach 99% to 100%. They reach 70% at 2.5 to 3 dB below the SNR that it allows |
| `shapes` | With 25 PRBs, a still echo and 9-bit samples, other pilots and DFT-s-OFDM need at most 0.6 dB more than 14 symbols with two of DM-RS. With as many antennas as layers, two layers need up to 0.6 dB more and four up to 1.2 |
| `curve --blocks 15000` | On a flat channel, 0.36 dB better than OCUDU without compression, in the mean |
| `fading` | With fading and offsets, OCUDU reaches 10% at 90 of 116 points, and ranpool at all. It is 0.46 dB better at the median, and equal at worst |
| `interference` | With one antenna of four useless, a tenth of the PRBs jammed or one spur, from -10 to 30 dB: at most 0.3 dB worse than with those samples blanked |

## Times on the same host

**Mixed traffic.** `bench_phy` gives these nanoseconds a PRB for the default traffic with retransmissions, as the best of nine runs:

| | flat, one antenna | TDLA30, one | TDLA30, four |
| --- | --- | --- | --- |
| Uplink: compressed samples to checked bytes | 800 | 830 | 1,540 |
| the same for blocks of 1 to 4 PRBs | 1,290 | 1,780 | 2,910 |
| Downlink | 64 | | |

**The widest blocks.** `bench_phy --benchmark_filter=Layers` times one block of 273 PRBs at MCS 27. Each cell has microseconds with AVX-512, and then with AVX2. The uplink has four antennas, and about 2 dB more SNR than it needs. Only its channel estimate must run on one core.

| layers | bytes | uplink | of that, the estimate | uplink with 4 dB more | to scrambled bits | to the samples of four ports |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 36,897 | 360, 440 | 90, 110 | 180, 300 | 17, 24 | 54, 91 |
| 2 | 73,766 | 490, 680 | 85, 120 | 350, 450 | 30, 48 | 76, 130 |
| 4 | 147,483 | 1,250, 1,940 | 190, 280 | 990, 1,370 | 54, 100 | 110, 220 |
