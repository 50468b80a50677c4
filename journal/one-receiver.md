# Reduce every PUSCH to the estimator's one problem

**Problem.** Of 51 standard PUSCH vectors that should pass, 0.6.0 decoded 5. Its estimator was built on two pilot symbols, one layer, and empty subcarriers beside the pilots. It also held all the tuning against
bad antennas, jammers and spurs. A second, general receiver beside it would have had none of that, and the two would have drifted apart.

So each new shape is turned into the old problem before the estimator sees it. The pool's shape is the case in which every such step does nothing.

## Pilot symbols

| option | why not, or what it gave |
| --- | --- |
| Filter each symbol, and interpolate between neighbours | not built. It follows a bend, but the filter, the survey and the track all hold a mean and a drift, and it gives up averaging in a still channel |
| Take out the frequency offset first, then fold | not built. It needs a second estimate of the offset, before the antennas are weighed |
| Fold them into two (chosen) | the two ends of the best straight line, one standard deviation either side of the symbols' mean time. Their noise is equal and independent, as that of two real symbols is |

Folding a turning phasor looked unsafe at first. But the two points keep the symbols' mean and variance in time, so the error is of third order, apart from a small term for skew. On paper it is -43 dB for symbols 2, 7 and 11
at 200 Hz and 15 kHz, and -25 dB at 500 Hz. One symbol stands for both ends, and the counts of independent readings are halved.

## Layers that share pilots

| option | why not, or what it gave |
| --- | --- |
| Add and subtract neighbouring pilots | not built. On paper one layer leaks into the other at -25 dB on TDLC300, and at -14 dB with 1 us of delay |
| A half-band filter | not built. It leaks less, but colours the noise that the survey measures |
| Two combs (chosen) | every other pilot shows the sum of the two channels, and the rest their difference. Those are two one-layer problems with white noise and half as many pilots |

The combs need one more table of modes, which all four offsets share. The filter already kept even and odd pilots apart, to hide the latency of its additions. Three layers are estimated as four.
With data or other pilots on the odd subcarriers, the first guess of the noise comes from the readings' second differences. That guess is too high on selective channels, and the survey's refit corrects it.

The equaliser factors the normal equations as L D L*, a vector of subcarriers at a time. It hands the demapper what combining would for one layer, so the demapper does not know of layers. DFT-s-OFDM does the same after FFTW's
inverse DFT. None of the 53 plans allocated when it ran, and making them took 12 ms, so a receiver makes them only if it is built for transform precoding.

## Results

All 54 vectors were right at the first run, on all four vector targets.

| check | result |
| --- | --- |
| The pool's shape against 0.6.0, on the same seeds: `curve` and `fading` with 6,000 blocks, `interference`, and `conformance` with 300 | `curve` and `conformance` print the same. `fading` differs by at most 0.01 dB, and `interference` by 0.02 |
| 21 vectors with one transmission, with noise added down to the least SNR at which OCUDU decodes them; 20 draws each, and 3 for the widest | 19 always pass, and the others in 95% and 85%. Half fail 0.2 to 1.5 dB lower |
| TS 38.104 table 8.2.1.2-7, two layers: 1.4, 19.2, -2.2 and 11.6 dB | 100%, 99.2%, 100% and 99.9% of the greatest throughput. 70% is reached at -1.5, 16.1, -5.1 and 8.7 dB. With 6-bit samples only the last moves, by 0.4 dB |

The standard's figures include a margin for impairments, which the rig lacks. The four rows are from a public listing of version 16.4, whose one-layer rows agree with ours.
`bench_phy_tables shapes` found no weak shape. The worst is one PRB with one DM-RS symbol and data beside it, 1.5 dB behind the pool's shape.

The short low-PAPR tables came from comparing two public implementations. They differ in one of 1,800 entries (length 24, group 18, first phase), where a third listing settled it as -3.

## What it costs the pool's shape

Millions of instructions for `bench_phy`'s mixes, by callgrind with AVX2. Each mix is about 50,000 PRBs.

| | 0.6.0 | first version | now |
| --- | --- | --- | --- |
| uplink, flat | 539 | | 543 |
| uplink, 1 to 4 PRBs | 742 | | 756 |
| the same without the decoder | 123 | 157 | |
| uplink, TDLA30, one antenna | 520 | | 529 |
| uplink, TDLA30, four | 924 | | 935 |
| downlink | 65.1 | | 68.0 |
| downlink, 1 to 4 PRBs | 121 | 137 | 130 |

CPU time with AVX-512, as the median of 11 pairs by turns on a loaded virtual Xeon, is 1.03 times 0.6.0's for the flat uplink, 1.01 for its small blocks, and 1.03 with four antennas.
The downlink's is 1.10, and 1.02 for small blocks. Single pairs ranged from 0.80 to 1.35, so the counts are the better measure.

The first version cut every code block into a list of symbols and searched each for silence, which cost small blocks a tenth of their time. Now the flat path cuts nothing, and [silence](silent-symbols.md) is sought after a failure.
What is left is about 400 to 700 instructions a block: building the PDU, and in the downlink a second pass over the bits, since scrambling and mapping are now separate steps.

## The exact rules in 0.7.0

### Shapes

| step | where it runs | call |
| --- | --- | --- |
| channel estimate | a server, once a transmission | `PuschReceiver::estimate` |
| samples to bytes | any core, once a code block | `PuschReceiver::decode` |
| bytes to scrambled bits | the pool's side | `Scrambler::encode` |
| mapping and DM-RS | the site's side | `Mapper::map` |
| precoding | the site's side | `precode` |

None of these calls allocates. `phy::PdschMapper` does both of the site's steps, for bits as the pool returns them.

### The receiver

There is one receiver for all shapes. It chooses its path from the PDU and the samples alone.

| step | what it does |
| --- | --- |
| radio unit | the FFT, with `radio.samples: time` (340 us a slot, carrier and antenna); takes out strong spurs; compresses to O-RAN block floating point |
| pilots | leaves out a silent DM-RS symbol, and fits a straight line in time through the others |
| estimate | one mean, if one antenna's pilots are flat and still and its noise even. Otherwise it removes timing and frequency offsets, and runs the likeliest Wiener filter |
| survey | weighs each antenna, PRB and subcarrier by the pilots' residue, and estimates again if they differ. Of four antennas with one layer, it leaves out one whose data the others contradict |
| equalise | a matched filter in 16 bits, which is made with the estimate. Then maximum-ratio combining for one layer, and MMSE for more or before the inverse DFT |
| demap | every kept transmission, for each code block not yet passed. A silent symbol's soft bits are 0. The first failure ends the attempt |
