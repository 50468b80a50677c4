# Layers in the rig's channels, widths and link model

**Problem.** The devices, the adaptive widths and the MAC's link model knew one layer at 30 kHz. A carrier with layers needs all three, or its MCS misses the target and its samples waste the link or the SNR.

**A flat channel** with one true line of sight has rank one, and would carry no second layer. Random phases for each layer would leave some users with a nearly singular channel for a whole run. So layers arrive orthogonal, as two polarisations do.
That is the best case, and the delay lines, whose paths are all drawn apart, are the hard one.

**Widths.** Decibels lost against five more bits, at 10% errors on 8 PRBs of TDLA30. The columns are bits more than one layer on one stream has, and the ranges are over MCS 4, 10, 17, 23 and 27.

| layers and antennas | 0 | 1 | 2 | chosen until 0.7.1 |
| --- | --- | --- | --- | --- |
| 1 on 1 | 0.05 to 0.23 | | | 0 |
| 2 on 4 | 0.11 to 0.20 | 0.01 to 0.04 | | 0 |
| 2 on 2 | 0.5 to 1.8 | 0.12 to 0.44 | 0.01 to 0.23 | 1 |
| 4 on 4 | 0.4 to 12 | 0.1 to 1.7 | 0 to 0.44 | 1, and 2 from 64QAM up |

On the flat channel no more bits are needed, but a radio unit does not know its channel.

**The link model** has measured rows for two layers on two and four antennas, and four on four. Three layers take those of four. These rows had 8,000 blocks a point, where the older ones had 16,000.
At 15 kHz a block spans half the hertz, so it takes the row for half its PRBs. That was wrong for TDLC300, whose loss at 30 kHz comes partly from pilots that are too far apart.

First tries that failed at a target of 10%, over five receivers, with 3,000 blocks of random width and MCS each, at 30 Hz:

| | 30 kHz | 15 kHz |
| --- | --- | --- |
| flat | 9.9% to 10.9% | 10.0% to 10.7% |
| TDLA30 and TDLB100 | 7.4% to 10.0% | 7.1% to 10.5% |
| TDLC300 | 5.4% to 9.2% | 3.5% to 8.5% by half the PRBs, 11% to 16% by TDLB100's rows, and 7.0% to 8.6% by rows of its own (chosen) |

At a target of 1%, flat gives 1.0% to 1.6%, and fading under 1%, as it does for one layer.

**Spurs.** A radio unit takes a subcarrier for a spur at 2.2 times its PRB's median energy. A sum of layers or a DFT's output varies as noise does, and fewer symbols average less, so the limit now grows with both. It is the same for one layer on 14 symbols.

**Results.** TS 38.104's four two-layer rows now go through the devices, the radio unit's adaptive compression and the pool's decoder. With 1,500 blocks they reach 100%, 99.0%, 100% and 100%, where 70% is asked.
They reach 70% at -1.3, 16.1, -4.9 and 9.1 dB, where 1.4, 19.2, -2.2 and 11.6 are allowed. For one layer, on the same seeds as before, `curve` (56 points) and `fading` (116) differ by 0.01 dB at most with 4,000 blocks, and `conformance` prints the same.

A slot of 273 PRBs at MCS 27 on a flat channel to four antennas took the devices and the air 340 us of CPU with one layer, and 510 with two. Compression took 90, and decoding 500 and 1,210. The host was heavily loaded, so only the ratios count.
Drawing the noise and applying the channel each take about two fifths of the air's time.

## Layers that arrive alike

The widths above were measured on channels whose layers are drawn apart. In line of sight they can arrive from nearly one direction, and separating them raises the noise of compression by 20 dB or more. Two layers with 18 dB each then never passed MCS 10 at 6 bits ([W3701](bugs/W3701-close-layers-never-pass.md)).

| option | |
| --- | --- |
| The site widens a block when it sees its pilots | the link was admitted before there were samples, so close layers would overfill it. Reserving for that costs as much as sending it |
| Go by the device's last blocks | a first block has none, and a device that moves would fail until the width followed. It needs state for each device, and a width in the plan |
| The radio unit rotates its antennas to the strongest direction, so that the weak stream gets its own exponent | no more bytes, but it helps only where that direction holds across the band, and no standard unit does it |
| **At least 9 bits for several layers** | chosen. It is what an O-RU sends, and it needs no knowledge of the channel |

Only the last was built. The link model's 150 rows for layers were then measured again, with 8,000 blocks a point, since the old ones foretold 10% errors where one case now has 6.8%. Simulated before that, on one seed each:

| scenario | uplink Gbit/s before | after | first tries failed before | after |
| --- | --- | --- | --- | --- |
| `kestrel`, one layer, 0.02 s | 41.11 | 41.11 | 9.8% | 9.8% |
| `mixed`, 0.3 s with no crash | 1.01 | 1.14 | 8.5% | 8.1% |
| `peak-cells`, 0.2 s | 10.40 | 11.65 | 0 | 0 |

`peak-cells` is overloaded in that run, and refuses 24.5% of its PRBs against 22.9%. The cost is greatest for two layers of QPSK on four antennas, whose PRB grows from 13 bytes to 28. A pool whose layers are known to be well apart can set `fronthaul.compression` lower.

The wider records also showed a race in recovery. A server's pull could cross a record's last parts, so the site sent it again and it was decoded twice. The site now ignores pulls for a round trip after a transfer. `shapes.EveryShape.IsRecoveredFromTheThirdCopyOfASiteThatRestarts` fails without that.
