# W1251: a shorter block passes with its CRC in the padding

**Status:** mended

**Found by** the model that found [W1250](W1250-other-size-passes-as-zeros.md), in the same runs.

**How it showed.** Of about 17,000 blocks whose phone used another `tb_size`, 23 passed with two stray bytes in their padding.

**Cause.** Two sizes with one lifting size differ only in their filler bits, which are zeros. So the shorter block, its CRC and zeros have the same code word. That longer message passes, with a CRC of zeros.

**Fix.** If a message ends in zero bytes, each such shorter block is a rival in `nr::AlignmentCheck`. Its parity lies earlier in a transmission, so the soft bits tell them apart.

A block that is longer than its PDU says is no rival. It shares a code word only if its CRC ends in zeros by chance, and the bytes that pass are then its own first ones. That was not seen.

**Test.** `phy.Misread.AnotherSizePassesNoWrongBlock`. `ABlockPassesThoughItsCrcAndItsLastCodeBlockAreZeros` shows that a right block of that form passes.

**Cost.** One block in 65,536, and one in 256 of up to 24 bytes, is encoded again. It needs a transmission that has the start of its parity, as redundancy version 0 does.
