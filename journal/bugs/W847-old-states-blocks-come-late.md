# W847: the blocks in a site's old state come out of order

**Status:** mended

**Found by** a model that checked [the replaced tests](../replaced-tests.md).

**How it showed.** In three plays with every server destroyed, 34 to 61 acknowledged blocks came as recovered, though the site had their samples from its start. The same tests allowed 0.7.0 none, so this is a regression. None of them is lost.

**Cause.** Since [L406](L406-old-state-serves-at-once.md), such a site loses its users. By reading, the upper node ends them without waiting for its third copies.

**Fix.** A run says at its start that it has strays, or blocks that will become strays. Orphans then get no gap and no end while the site goes on naming strays that the upper node lacks. A stray also vouches for its own ACK, so its block is not in doubt. The wait ends 100 ms after the last such stray, or after 500 ms in which none arrived.

**Tried.** Waiting for a replaced site's strays too. Such a site starts over every 100 ms, so its orphans never ended. The search showed that in 13 schedules.

**Test.** `faults.blocks_of_an_old_state_come_in_order`. Its neighbours again allow no late block.

**Cost.** The orphans of such a site end up to 350 ms later.
