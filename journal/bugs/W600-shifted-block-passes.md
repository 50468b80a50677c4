# W600: a block passes with wrong bytes when its UCI has another length than its PDU says

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** A phone had missed a downlink grant, and sent three HARQ-ACK bits for four. Of its padded QPSK blocks, 8% were answered `kOk`, shifted by two bits. Now 0 of 404 are.

**Cause.** The data are read some bits early or late. A sparse block then decodes to a shifted copy of itself, or to zeros, and both pass the parity checks and the CRC.

**Fix.** `nr::AlignmentCheck` compares such a block with its rivals on the soft bits, after any decoder. [The design](../shifted-blocks.md) has the options and the figures.

**Test.** `phy.Qm/MisreadUci.*` and `phy.Misread.*`.

**Cost.** Of right sparse blocks, 0.07% now fail their first transmission. A block of nothing but zeros, at a code rate over a half, needs a redundancy version other than 0. The receiver takes about half as long again for a padded block.
