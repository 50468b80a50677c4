# W2202: a cell's name that is merged over its days counts for the whole site

**Status:** mended

**Found by** a model that tested the operator's tools.

**How it showed.** `size --hours` gave 15.6 Gbit/s in place of 8.41. Also, a sheet left out the site `# 12` in silence if its note had two lines.

**Cause.** The fix of W1902 excused every cell that was named in all 24 hours. A comment that ended inside quotes was never listed.

**Fix.** A table is also refused if rows without a cell follow two cells of a site in one hour. So is one where such a row follows the site's only named cell, and differs from it in a column that is left out. With no such column, those two rows are exactly a cell's and its site's, as the manual has them. The comment is now listed.

**Test.** `faults.hours_with_cells_merged_over_days` and `inventory.Cells.TotalsAreNoSitesAndNoSiteIsDroppedOrMerged`.

**Cost.** A table of those two shapes that does mean the whole site must put the site's rows first.

The rule of W2801 has since replaced this one.
