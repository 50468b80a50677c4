# Fit the cost of decoding, and do not tabulate it

**Problem.** Times were measured for 9 PRB counts at each of 28 MCSs. Layers, symbols, pilots, UCI and the DFT would each have multiplied that table, and admission could not tell the estimate, which one core must run, from the code blocks.

| option | why not, or what it gave |
| --- | --- |
| Scale the nearest row | not built. It keeps the old figures exactly, with their noise, and still needs a model for all that is new |
| Measure afresh and fit that | the only host was shared and loaded, and every simulated figure rests on the old host's speed |
| Fit the old table, and add the new terms as ratios (chosen) | below |

**The old terms** are least squares on the relative error of 0.6.0's 252 rows. Demodulation is a constant, a time for each symbol and one for each bit, which leaves 3% rms.
A code block goes by its vectors of 64 lanes, the edges of its core rows, its extension rows, and those times the modulation order. That leaves 8% for a pass and 11% for a failure or a combination. No other choice of five among 19 terms
did notably better. What is left is the count of iterations, which differs from block to block, and the table's own noise.

| streams | new cost over old, mean of 252 rows | standard deviation | extremes |
| --- | --- | --- | --- |
| 1 | 0.993 | 0.056 | 0.82 and 1.16 |
| 2 | 0.996 | 0.038 | 0.90 and 1.11 |
| 4 | 0.997 | 0.028 | 0.94 and 1.09 |

The mean at each PRB count is within 3%. Even so, two of the simulator's 98 cases changed sides. One was an open bug that no longer showed. The other missed 99.9% on time, as it had before on one or two of 16 other seeds.

**The new terms** were fitted by a model, by eye, to one run of `bench_phy_tables costs` on a loaded virtual Xeon with AVX-512. Every trial there is followed by a block of 32 PRBs at MCS 13, and times are scaled by that block's.
Later runs under more load gave from a third to four times the model on single rows, until the tool took thread CPU time and warmed that block's caches.
The median of three runs after that, for 270 PRBs at MCS 25 from four antennas:

| layers | estimate, us | demapping, us | whole, us | the model |
| --- | --- | --- | --- | --- |
| 1 | 27 | 52 | 186 | 179 |
| 2 | 37 | 143 | 365 | 339 |
| 4 | 68 | 354 | 804 | 701 |

So the estimate is a seventh of a wide block with one layer, and a tenth or less with more. It was not split over cores: its timing, delay spread and noise are each found over the whole band, so pieces would need two rounds, or give another result.

## Two false alarms that the fit showed

Some rows took three to seven times the estimate that their neighbours did. The survey took any pilot that read exactly 0 for one that a radio unit had blanked, dropped its subcarrier, and fitted again.
But two layers with equal channels cancel on every other pilot, and with one DM-RS symbol and 4-bit samples a weak pilot often rounds to 0.

| a pilot of 0 is not blanked if | result |
| --- | --- |
| (first guess: allow twice the quantisation noise with two layers) | no change, so that was not the cause |
| the fit is near 0 there too | the alarms went, but a blanked subcarrier drags a narrow block's fit to 0, and `interference`'s blanked blocks of 2 PRBs lost 1 to 10 dB |
| the rest of its comb in that PRB is weak too (chosen) | 273 PRBs with two layers at MCS 27 took 138 us to estimate on the loaded host, from 347. `interference` moved by 0.1 dB at most, and its worst loss is the same |

## The exact rules in 0.7.0

The rig's MAC and the decoders that do no decoding use error curves, which are measured for each MCS at nine lengths. Another shape takes the nearest curve, moved by what Shannon's limit asks for its own code rate.
Retransmissions add up their SNRs, each as a share of what it would need alone. A second table has what each channel, number of antennas and number of layers adds.

The simulator and admission take CPU times from `phy::decode_cost`. It is a fitted model of a PDU's elements, streams, layers, modulation, UCI, transform and code. It gives the channel estimate, which runs on one core, apart from the code blocks.
`bench_phy_tables costs` compares it with the real receiver, both as ratios to one middling block. On a busy virtual Xeon, each kind of shape took 4% to 26% more than the model says in the mean, and single blocks from 9% less to 62% more.

Since 0.7.1, the model is multiplied by [fitted prices](prices.md).

After changing the receiver, write the tables again, rebuilding in between:

```sh
build/bench/phy_tables/bench_phy_tables tables --blocks 8000 > src/phy/measured.inc
build/bench/phy_tables/bench_phy_tables losses --blocks 16000 > src/rig/air/link_losses.inc
```
