# W847: the blocks in a site's old state come out of order

**Status:** open

**Found by** a model that checked [the replaced tests](../replaced-tests.md).

**How it showed.** In three plays with every server destroyed, 34 to 61 acknowledged blocks came as recovered, though the site had their samples from its start. The same tests allowed 0.7.0 none, so this is a regression. None of them is lost.

**Cause.** Since [L406](L406-old-state-serves-at-once.md), such a site loses its users. By reading, the upper node ends them without waiting for its third copies.

**Fix.** None was tried, for lack of time. The ends could wait until the site has handed those over. L406's fix stays, since the gap that it names matters more.

**Test.** `faults.blocks_of_an_old_state_come_in_order`, which is marked.
