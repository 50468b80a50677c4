# W612: unexpected UCI of zeros in most of a PUSCH can pass as a block of zeros

**Status:** mended

**Found by** a model that measured the fix of [W600](W600-shifted-block-passes.md).

**How it showed.** In 41 of 1.6 million blocks with mismatched UCI. Each was narrow, and UCI of zeros that its PDU did not name took about half of its elements or more.

**Cause.** What is left of the code word is padding alone, since the header is punctured and the CRC comes last. The samples are then those of a block of zeros.

**Fix.** No receiver can tell the two apart, so this one passes no block of nothing but zeros. A phone's MAC sends none. [The design](../shifted-blocks.md#zeros) has the options.

**Test.** `phy.Misread.UnexpectedUciOfZerosInMostElementsMakesNoBlockOfZeros`.

**Cost.** With `block_check: crc`, a test program's block of nothing but zeros fails for ever.

**Tried.** At first zeros passed if the first half of some transmission had parity, and that parity was clearly zeros. That stopped only the cases with less UCI.
