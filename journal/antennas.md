# Send every antenna, and let a radio unit combine them where the link is short

**Problem.** Real cells have two or four receive streams. Four make the uplink's samples 3.4 times as large, and Kestrel's link is already about half full with one.

[Equalised layers](equalised-layers.md) have since replaced the combined stream that this entry describes.

Both ways are built, as `radio.combining`. The radio unit runs the pool's own tracker, combines by maximum ratio, and divides by the root of the gain. What it sends is
then one antenna's grid with a real, fading channel and white noise, so the pool needs no second receiver and the wire no new message.

Four antennas on TDLA30. Times are `bench_phy`'s on the default mix, for each PRB. The simulated rows are 0.5 s of `field.yaml` with the real PHY, at 96 carriers.

| | every antenna | combined in the radio unit |
| --- | --- | --- |
| bytes of samples | 1,046 | 304 |
| radio unit, ns: busy AVX-512 host, and idle AVX2 host | 189, 349 | 325, 615 |
| pool, ns: the same two | 777, 1,527 | 490, 1,002 |
| SNR for 10% errors, from `link_losses.inc` | | 0.06 to 0.19 dB more for QPSK, and -0.09 to 0.15 above it |
| TS 38.104's six rows, in throughput | 99, 100, 97, 99, 88, 95% | 99, 100, 95, 99, 89, 94% |
| simulated link, Gbit/s | 12.5 | 3.4 |
| simulated pool time, s | 1.62 | 1.16 |

**The wrong guess** was that combining would cost half a decibel, since the weights carry the pilots' own noise and the pool estimates again from those pilots. It costs a tenth or two.

**Choice.** By the mean, combining wins: it adds 136 ns to the radio unit and takes 287 from the pool. But pool time is shared and a radio unit's is not. A radio unit must be built for a
full carrier, 37 us more in each slot, and at Kestrel's 3% load that is 71 cores' worth standing at 960 carriers to save 5 busy ones in the pool. It would also need the DM-RS identities and the
receiver's algorithm, which is the part of the PHY most likely to change, and a standard 7-2x unit has neither. So the default sends every antenna. A network that is short of link, as
Kestrel's would be, sets `radio`.

## A bit less for four streams

Quantisation noise is each antenna's own, so combining averages it down. The loss in dB against 12 bits, for 8 PRBs on TDLA30:

| MCS | 4 | 10 | 17 | 23 | 27 |
| --- | --- | --- | --- | --- | --- |
| one antenna's width | 0.11 | 0.04 | 0.04 | 0.03 | 0.04 |
| a bit less | 0.39 | 0.23 | 0.19 | 0.14 | 0.11 |

These are the worst MCSs of each width. The bit is dropped above QPSK, where 3 bits would cost too much.
