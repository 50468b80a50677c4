# W1250: a padded block of another size or redundancy version passes as zeros

**Status:** mended

**Found by** a model that tested with a DU whose phones did not keep to their grants, on live servers in stretched time.

**How it showed.** Of about 17,000 blocks each, 66 with another `tb_size` and 4 with another `rv_index` were answered `kOk` with zeros. Now none of 8,388 passes.

**Cause.** That of [W612](W612-uci-of-zeros-fills-a-block.md). A block of twice the size leaves no room for its CRC or parity, so only its padding is sent.

**Fix.** No block of nothing but zeros passes.

**Test.** `phy.Misread.AnotherSizePassesNoWrongBlock`, in which 135 of 20,000 blocks were wrong before, with those of [W1251](W1251-crc-in-the-padding.md). `AnotherRedundancyVersionPassesNoWrongBlock` passed before too.

**Cost.** That of W612.
