# T1702: a right padded block stalls its server

**Status:** mended

**Found by** a model that tested the DU's client on the real programs. The fix of W600 had caused it.

**How it showed.** None of 91 padded blocks of two symbols with UCI passed in time, and another phone lost a quarter of its attempts. One decoding took 23 ms, where the table says 39 us.

**Cause.** If the UCI reaches the last symbol, nothing behind it decides between a block and its rivals. Over a thousand layouts of the UCI were then built and compared.

**Fix.** One block may lay out 8,000 elements of UCI. If that leaves layouts untried, it must [be in step](../shifted-blocks.md#without-a-rival) instead.

**Test.** `phy.Misread.APaddedBlockOfTwoSymbolsPassesRightOrNotAtAll` guards the answers. No test fails without the bound, since only time shows it. In the tester's program, the slowest such block of 9,496 drawn ones now took 1.3 ms on a busy host, where the table says 106 us.

**Cost.** See [the figures](../shifted-blocks.md#without-a-rival). Admission still does not count the check's time.
