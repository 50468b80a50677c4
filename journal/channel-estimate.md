# Smooth the channel estimate as far as the pilots allow

**Problem.** The receiver must stay within 0.2 dB of OCUDU's, after paying up to 0.15 dB for narrow compression. An estimate
from pilots carries noise of its own, and smoothing trades that against following the channel. The rig's channel is flat, so
one mean would score best here and be useless on a real radio.

The decoder has since gained about 0.17 dB on every row.
Loss against the reference at 10% errors, as the mean over 28 MCSs; negative is better. From
`bench_phy_tables curve --blocks 15000 --seed 21`, with the choice forced in `Estimator::estimate` and `fit_channel`. Times are
`bench_phy`'s whole demodulation, on a busy machine.

| option | 2 PRBs | 64 PRBs | with echoes or a 1 us offset | ns a PRB |
| --- | --- | --- | --- | --- |
| One mean | -0.08 dB | -0.15 dB | 160 of 160 blocks fail | about 64 |
| Take out the phase ramp, then a line for each PRB | +0.22 | +0.23 | not run | about 188 |
| The ramp, then lines whose length is chosen by Mallows' rule | -0.06 | -0.15 | passes | about 188 |
| Test for flatness first, and fit as above only if that fails (chosen) | -0.07 | -0.15 | passes | 64 if flat, 188 if not |

Fixed smoothing misses the target outright. Choosing the length costs almost nothing in decibels, and the flatness test removes
its time where it is not needed. The test has two parts, scatter and slope: with 6 to 24 readings, scatter alone has too little
power to see a tilt that would already hurt 256QAM.

The noise estimate must not depend on the fit, or a bad fit would pass for noise and justify itself. It comes from the
difference between the two pilot symbols and from the empty subcarriers, which is 18 samples even in one PRB.

**What came of it.** The flat test stayed. The straight pieces, and counting the difference between the pilot symbols as noise, failed on
fading channels and were replaced: see [fading.md](fading.md).
