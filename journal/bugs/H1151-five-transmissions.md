# H1151: a block that needs the energy of five transmissions never passes

**Status:** mended

**Found by** a model that wrote [the DU's client](../du-client.md).

**How it showed.** At 1 dB below the signal at which four transmissions fail, eight fail too, though they have 3 dB more energy. The DU is told of each failure, so no acknowledged block is lost.

**Cause.** A decoding combines four receptions. The fifth to eighth each take the fourth's place.

**Fix.** A standard phone's decoding combines up to 16, in spare bits of the stored form. [The entry on real cells](../real-cells.md) has the design.

**Test.** `du.Harq.EightTransmissionsNeedLessSignalThanFour`.
