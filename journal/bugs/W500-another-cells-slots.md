# W500: a site airs another cell's slots

**Status:** mended

**Found by** a model that changed cells under load, and checked the radio's own record.

**How it showed.** One `apply` removed a cell and added one. A site that was cut off from the store aired 742 of the new cell's slots on the old one, and 1 or 2 with no fault. The old cell's users went on in the new one.

**Cause.** The new cell took the removed one's number, and a slot named only the number.

**Fix.** Each cell has an id. A slot names it, and the gate airs only that of the cell which its radio was told of. The upper node tells the site its ids, and no block starts in a cell on which they differ. The site ends the old cell's users, also across a crash. [The design](../cell-ids.md) has the options.

**Test.** `faults.site_that_lags_airs_nothing_of_a_new_cell`, `faults.application_that_lags_gets_no_block_of_a_new_cell`, `faults.cell_is_replaced_by_one_as_wide_while_its_site_is_down` and `faults.random_changes_of_seed_*`.

**Cost.** A new cell serves only once both programs have it. After a change of a site's cells, each question of what has aired is 52 bytes longer.
