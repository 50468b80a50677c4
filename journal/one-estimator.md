# One estimator, and one equaliser from the packed bytes

**Problem.** On Zen 5 a live server spent 8.3 us a carrier-slot between the packed samples and the soft bits, against a floor of 1.3. A prototype took that to 6.2, but with a second estimator of the same filter, for one shape, and a second equaliser in AVX-512 intrinsics. With AVX2 it gained little. The aim was one of each, at half of 0.7.1's time on both instruction sets.

**Result. There is one of each, in 230 fewer lines, and the aim was missed.** On a mix like the busy hour's, the front end takes 0.74 to 0.78 of 0.7.1's time with AVX2, and 0.72 to 0.80 with AVX-512. With AVX-512 that is slower than the prototype, which read 0.67 in a cruder run.

## Method

Each build replays the same recorded blocks through `Phy`, with a decoder that does nothing. The builds take turns on one CPU, a pass of a few milliseconds each, and a figure is the median of the pairs' ratios. Samples are copied just before, as a job does. The host was an Emerald Rapids virtual machine that other work kept busy, so only ratios hold, and those to about 0.04. It has no performance counters.

*Small* blocks have 1 to 4 PRBs, and *wide* ones 16 to 273. The *mix* has a fifth of its PRBs in small blocks. SNRs run from -1 to 22 dB, with four antennas and one layer unless a row says otherwise.

As a share of 0.7.1, over three runs:

| | AVX2 | AVX-512 |
| --- | --- | --- |
| small | 0.66 to 0.70 | 0.60 to 0.66 |
| wide | 0.81 to 0.86 | 0.75 to 0.78 |
| the mix | 0.74 to 0.78 | 0.72 to 0.80 |
| ... on TDL-A30, with offsets | 0.72 to 0.78 | 0.72 to 0.74 |
| ... on TDL-B100 at 400 Hz, which drifts | 0.81 to 0.93 | 0.84 to 0.87 |
| ... with two layers | 0.92 to 0.95 | 0.87 to 0.93 |
| ... with one antenna | 0.99 to 1.06 | 0.95 to 1.05 |
| ... with one antenna on TDL-A30 | **1.04 to 1.10** | **1.02 to 1.11** |
| the mix with the real decoder, which has its own gains | 0.90 to 0.93 | 0.87 to 0.92 |

One live profile on an idle Zen 3, at four carriers a core, gave these microseconds a carrier-slot. The floors are [the AVX2 estimates](phy-in-the-busy-hour.md#the-roofline). The prototype's estimator took 3.9 there.

| stage | live | floor |
| --- | --- | --- |
| estimating, with the pilots' expansion and all Gold sequences | 4.4 | 0.9 |
| expanding and equalising | 3.2 | 1.0 |
| demapping | 0.8 | 0.4 |

## Which estimator stays

Both were built for every shape. The figures are of the estimate alone, as a share of 0.7.1's.

| layout | small, AVX2 | wide, AVX2 | small, AVX-512 | wide, AVX-512 | one antenna, fading |
| --- | --- | --- | --- | --- | --- |
| Planar, with pilots across the lanes, as in 0.7.1, and the survey put off | 0.74 | 0.94 | 0.76 | 0.93 | |
| ... tuned: the timing from a fifth of the pilots, a cheap logarithm, and gains that are kept (`paths/planar_estimator.patch`) | 0.70 | 0.88 | 0.69 | 0.87 | 0.9 |
| **A pilot's antennas and symbols across the lanes (chosen)** | 0.63 | 0.85 | 0.58 | 0.77 | 1.3 on the mix, and up to 2.0 on wide blocks |
| The prototype's quick one, which took one shape | 0.58 | 0.82 | 0.51 | 0.74 | not taken |

In the chosen layout no step has a tail or a loop over antennas, and a window's halves fold. A second layer is a second comb, and more layers are a second array. Three or four pilot symbols are read as two pairs and then folded.
Its price is that absent antennas leave lanes idle. That made the flat shortcut for one antenna 1.5 to 2.5 times slower, so `flat_channel.cpp` reads the samples itself, and stores nothing. It now takes only two pilot symbols. One antenna on a fading channel stays slower than in 0.7.1.

It is slower than the quick one, probably because it always writes the channel's planes before the taps. The weights, the drift, the SINR and the search for a false antenna all need those.

## The equaliser

*Final taps* now serve any number of layers on a channel that does not drift, so the normal equations are solved once for a subcarrier, and not in each symbol. With one layer the kernel reads the packed bytes. `unpacking-inl.h` has the unpacker, which `expand_bfp` uses too.

Each change, as a share of 0.7.1's time from the samples to the soft bits:

| change | AVX2 | AVX-512 |
| --- | --- | --- |
| Wide: from the packed bytes, with a demapper that rounds once and not for each plane. They were not timed apart | 0.89 to 0.97 | 0.74 to 0.78 |
| ... and with a second table of the taps times j | 0.81 | 0.76 to 0.81, so it is off there |
| Small: the same | 0.82 to 0.84 | 0.83 to 0.92 |
| ... and column by column through whole symbols | 0.78 | 0.74 |
| Two layers, by final taps | 0.87 | 0.95 |

The second table [had lost before](phy-in-the-busy-hour.md#what-lost), when the samples were expanded first. It doubles what another core must fetch to take a code block, and a replay on one core cannot show that.

**Why one class is still intrinsics.** Highway 1.0 has no byte permutation across a vector, and no multishift. With them a vector is unpacked in five instructions. With Highway's shuffles within blocks it takes about fourteen, by count, and that way was not timed on VBMI. So `WordUnpacker` stays, with one method, and all that uses it is written once.

**Compile times.** `demapper.cpp` is now three files, with `final_taps.cpp` and `solving.cpp`. Each of those two still takes 60 s of CPU on the loaded host. In `solving.cpp` three quarters of that is the portable target, and `-O2` changed nothing.

## A lone code block's second try

A lone code block of any shape is first decoded as if only noise were on the air. If it fails, it is estimated again with the survey and the search for a false antenna. Only if those change the estimate is it decoded again, so there are at most two tries, and both are now charged. Each may still be repeated once for [a silent symbol](silent-symbols.md).

A second try could double the chance of a wrong CRC. The pool's own blocks have a 64-bit check after it. Every other second try must pass [the parity checks](parity-checks.md), which let through under one wrong block in 5 million failed tries.

The time for a whole block with AVX2, as a share of 0.7.1, with interference 10 dB up:

| | 0.7.1 | trusting first | and with a look at the strongest empty subcarrier (chosen) |
| --- | --- | --- | --- |
| clean, 3 PRBs | 1 | 0.93 | 0.88 |
| an antenna with another cell's pilots | 1 | 0.70 | 1.05 |
| a spur | 1 | 0.68 | 0.94 |
| a jammer on one PRB of ten | 1 | **1.62** | 1.06 |

Each is one run, and the second row's two figures should be equal, so they are good to about a third. A jammer fails the first try nearly always, and a failure runs all iterations. The look costs one instruction for two pilots.

## Accuracy

Decibels lost against 0.7.1, by `bench_phy_tables` on the same seeds:

| table | points | blocks | mean | worst | best |
| --- | --- | --- | --- | --- | --- |
| `curve` | 56 | 3,000 | 0.00 | 0.04 | -0.03 |
| `antennas`, with AVX2 | 128 | 20,000 | -0.01 | 0.06 | -0.12 |
| `antennas`, with AVX-512 | 128 | 20,000 | -0.01 | 0.08 | -0.14 |
| `fading` | 116 | 20,000 | -0.01 | 0.09 | -0.13 |
| `interference`, with every antenna | 184 | 5,000 | 0.01 | 0.09 | -0.09 |
| `interference`, equalised at the radio | 40 | 5,000 | 0.08 | **1.05** | -0.09 |
| `layers` | 4 | 1,000 | -0.15 | 0.0 | -0.2 |
| `shapes`, which prints tenths against its first row | 90 | 1,000 | | 0.1 in a cell, and 0.2 with its first row's | -0.1 |

`fading`, `shapes` and `antennas` with AVX-512 are from just before the look at the empty subcarriers. With 3,000 blocks, chance alone moved points by 0.2 either way. `conformance` holds.

The loss at the radio was a spur on 2 PRBs, at 0.5 to 1.05 dB, and a neighbour at 0.17. The prototype had the same with its own estimators, so it came with equalised layers. Those [now lose](equalised-layers.md#spurs-and-neighbours) 0.03 and 0.09. One yardstick, a blanked subcarrier on 2 PRBs, reads 2.1 dB worse. It fails 12.5% of its blocks at 24 dB in both builds, so no SNR gives it 10%.

## What lost, and what was not built

| trial | result |
| --- | --- |
| The number of antennas as a run-time break in the kernel | GCC kept the six sums in memory. It is a template argument |
| Three vectors for each coefficient, when the modes are added up | no change |
| The prototype's: the delay spread chosen on 48 PRBs | 1% of the uplink at most |
| 16-bit products, with I and Q in planes | not built: 144 instructions for 175 with AVX2, and about 3% of the uplink (est). It needs a gain for each antenna, loses range in deep fades, and gains nothing beside VNNI, so it would be a second kernel |
| 16-bit arithmetic in the estimator | not built: without VNNI, 16 products take two instructions, as floats do |
| Demapping in the equaliser's pass | not built: 6 instructions of 80 (est), and symbols end anywhere in a word of scrambling bits |
| One tap for two subcarriers | not built: on paper its error is 31 to 37 dB down on TDL-C300, which 256QAM cannot bear |
| Putting off the survey of a wide block too | not built: other cores are using the estimate, so each failed code block would make its own |
| Keeping a failed block's estimates | not built: 2% of the uplink (est), and the server would have to hold them |

## Wrong guesses

- That one pass from the packed bytes would save a third with AVX2. It saves a store and a load, of 13 instructions for each antenna's vector. The five multiplications remain, and they share two ports.
- That tuning the planar estimator would match the quick one. A small block's time has no peak, and lies in many short loops and sums across lanes.
- That the modes were exactly even and odd, which folding needs. The weakest were off by 0.2%, until the factorisation went on to 1e-11. A test now holds that.
