# H140: three or four layers never decoded over clean cables

**Status:** mended, and never released

**Found by** the first live test of every shape, in which each layer reaches an antenna of its own with no noise.

**How it showed.** Two blocks of four layers failed about 745 times each, and never passed. In the receiver alone, four layers of 16QAM failed at an SNR of 37 dB and passed at 31.

**Cause.** The receiver takes a PRB whose pilots are all 0 as blanked by the radio. It looked only at the first CDM group, and antennas that hear only the third or fourth layer have nothing there.
Compression rounds weak noise to 0, so a very good real link could do the same. Every earlier test had a channel that mixed the layers.

**Fix.** The pilots' power is the mean over both groups.

**Test.** `phy.AnyShape.AnAntennaMayHearOnlyOneLayer`.
