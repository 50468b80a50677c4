# W2005: a merged cell counted for whole sites, past a site of one cell

**Status:** mended

**Found by** a model that tested W2801's fix on the real programs.

**How it showed.** In a table of hours that was sorted by cell, one name was merged over three sites, of which the first had no other cell. `size --hours` gave 16.8 Gbit/s in place of 9.79, and exited with 0.

**Cause.** A row without a cell is not ambiguous at a site of one cell, so it passed. The next site's row then had no cell right above it.

**Fix.** The reader keeps the last named cell for as long as the rows' sites have that cell.

**Test.** `faults.hours_with_a_cell_merged_past_a_site_of_one_cell`.

**Cost.** A whole site's row in that place is refused too, and must go to the top of the table.
