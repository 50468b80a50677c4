# H2402: a few right blocks never pass with one redundancy version

**Status:** open

**Found by** a model that compared the manual with the promises of 0.7.0. It stood there only as a limit.

**How it showed.** With `block_check: crc`, a lone code block whose CRC is zeros failed four transmissions of version 0 at 35 dB (simulated). A DU is told `kCrcFailed`, which should mean that the block was wrong. A block of nothing but zeros fails in any version.

**Cause.** It is the cost of the fixes of [W1700](W1700-other-size-and-uci-pass-together.md) and [W612](W612-uci-of-zeros-fills-a-block.md), which were worse, since wrong bytes passed. One version does not show whether such a block is in step.

**Fix.** None was tried. For the block of zeros, [none is possible](../what-no-pool-can-tell.md#a-block-of-zeros).

**Test.** `phy.Misread.ALoneCodeBlockWhoseCrcIsZerosPassesInOneVersion` is marked.
