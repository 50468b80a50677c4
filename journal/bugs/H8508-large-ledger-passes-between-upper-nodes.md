# H8508: a large ledger passes between two upper nodes without end

**Status:** open

**Found by** a model that tested the limits of 0.8.0.

**How it shows.** The upper nodes share their storage, and one site's ledger takes over 22 ms to read. At true time that was so from about 150,000 entries. After one restart the site changes nodes without end, and is seldom or never served. Nothing is lost. It ends when one of the two nodes is stopped.

**Cause.** `Seat::read_ledger` builds the site's link in one turn of the node's only thread, which sends no pulse meanwhile. Another node takes the site, and falls silent over the same ledger.

**Test.** `upper.Heirs.ALedgerThatTakesLongToReadMovesItsSiteTwiceAtMost` is marked. It stalls the node for the time of the read.

**No fix was tried.** Reading in steps is not enough by itself, since the application's copy of the entries and the freeing of a dropped ledger also take one turn each. A patience that doubles would end the passing, but only after several moves.
