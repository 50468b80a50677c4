# W612: unexpected UCI of zeros in most of a PUSCH can pass as a block of zeros

**Status:** open

**Found by** a model that measured the fix of [W600](W600-shifted-block-passes.md).

**How it showed.** In 41 of 1.6 million blocks with mismatched UCI. Each was narrow, and UCI of zeros that its PDU did not name took about half of its elements or more.

**Cause.** What is left of the code word is padding alone, since the header is punctured and the CRC comes last. The samples are then those of a block of zeros.

**Fix.** None. No receiver can tell the two apart, so one that passes any block of zeros passes this one.

**Test.** `phy.Misread.UnexpectedUciOfZerosInMostElementsMakesNoBlockOfZeros`, which is marked.

**Tried.** A block of zeros must have parity in the first half of some transmission, which stops the cases with less UCI. Never passing zeros would stop all, but then no such block could ever be delivered.
