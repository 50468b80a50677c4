# H1151: a block that needs the energy of five transmissions never passes

**Status:** open

**Found by** a model that wrote [the DU's client](../du-client.md).

**How it showed.** At 1 dB below the signal at which four transmissions fail, eight fail too, though they have 3 dB more energy. The DU is told of each failure, so no acknowledged block is lost.

**Cause.** A decoding combines four receptions. The fifth to eighth each take the fourth's place.

**Fix.** None was tried. More would change the wire form, the receiver's memory and the stored form of the third copy, which must be able to decode whatever was acknowledged.

**Test.** `du.Harq.EightTransmissionsNeedLessSignalThanFour` is marked.
