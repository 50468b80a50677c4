# W3701: layers that arrive alike never pass at the default width

**Status:** mended

**Found by** a model that played PUSCHs through the DU client, on live servers in stretched time.

**How it showed.** At 40 dB, two layers had 18 dB each once separated, and MCS 10 needs 9. None passed, and all did with `fronthaul.compression: 9`.

**Cause.** The width went by the MCS. Separating layers raises the noise of compression as it raises any other, here by 22 dB.

**Fix.** Several layers get at least 9 bits. [The design note](../layers-on-the-air.md#layers-that-arrive-alike) has the cost and the other options.

**Test.** `du.Layers.ThatArriveAlikePassAtTheDefaultWidth`.
