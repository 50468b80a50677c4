# W1902: a cell's merged hours count for its whole site

**Status:** mended

**Found by** a model that tested the operator's tools on c8eddc58.

**How it showed.** With each cell's name merged over its 24 rows, `size --hours` gave 15.6 Gbit/s in place of 8.41.

**Cause.** A merged name is saved only in its first row, and a row without a cell is for the whole site.

**Fix.** The table is refused if a cell lacks rows of its own for some hours, and one of its rows is followed by a row of its site without a cell.

**Test.** `faults.hours_with_merged_cells`. With the fix undone, it failed, since the table was accepted and the cell's 60% counted for the whole site.

**Cost.** A table that raises a few hours of one cell must put those rows after the site's.

The rule of W2801 has since replaced this one.
