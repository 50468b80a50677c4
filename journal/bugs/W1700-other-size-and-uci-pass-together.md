# W1700: wrong bytes pass if a phone's block and its UCI both have other lengths

**Status:** mended

**Found by** a model that tested the DU's client on the real programs.

**How it showed.** A PDU said 217 bytes and no UCI, and the phone sent 201 bytes and 128 bits of CSI. 286 of 300 padded blocks passed with two stray bytes. At random, 8 of 73,679 such double mistakes did. A block whose CRC is zeros also passed shifted.

**Cause.** [A shorter block](W1251-crc-in-the-padding.md) was a rival only with the PDU's own UCI, and unshifted. More UCI moves its parity to just where the longer block's lies. A rival whose CRC is zeros was left out as too rare.

**Fix.** Each such misreading has 16 zeros at its two ends together, or 8 in a small block. Such a block must now [be in step](../shifted-blocks.md#without-a-rival). If its last 16 bits are zeros, that takes two redundancy versions.

**Test.** `phy.Misread.AnotherSizeWithAnotherUciPassesNoWrongBlock`, in which 323 of 3,000 passed wrongly, and `ABlockWhoseCrcIsZerosDoesNotPassShifted`.

**Cost.** One standard block in 65,536 needs a retransmission with another redundancy version.
