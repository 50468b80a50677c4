# H8508: a large ledger passes between two upper nodes without end

**Status:** open

**Found by** a model that tested the limits of 0.8.0.

**How it shows.** The upper nodes share their storage, and one site's ledger takes over 22 ms to read. At true time that was so from about 150,000 entries. After one restart the site changes nodes without end, and is seldom or never served. Nothing is lost. It ends when one of the two nodes is stopped.

**Cause.** `Seat::read_ledger` builds the site's link in one turn of the node's only thread, which sends no pulse meanwhile. Another node takes the site, and falls silent over the same ledger.

**Test.** `upper.Heirs.ALedgerThatTakesLongToReadMovesItsSiteTwiceAtMost` is marked. It stalls the node for the time of the read.

**What was tried.** Each node timed its own read of each ledger. It then gave a node that had entered itself for that site, and taken no turn yet, twice that time before it took any of its sites. Two details were needed. The excuse had to last until the node's next pulse, since its turn can show first. It also had to hold back the 350 ms after which a site counts as neglected.

| One restart | Before | With it |
|---|---|---|
| The marked test: three nodes, a stall of 100 ms | 47 moves | 3 |
| Two staged nodes, a stall of 900 ms | 8 or 9 moves in 4 s | 2 at most |
| Real processes, 663,399 entries, from 3 s after the restart | not played again | 14 moves of either site in 8 s |

It was not landed, since the real processes still passed sites. That was one play, on 32 CPUs with a load of about 100, and it had no control. So the cause is unknown. It may be the machine, or stalls that the stage lacks, such as the freeing of a dropped ledger.

Nor can that design meet two moves with three nodes, since a node learns the time only by taking the site once. The holder would have to publish the ledger's size, or the reader would have to go on sending pulses. Reading in steps is not enough for that, since the application's copy of the entries and the freeing also take one turn each.
