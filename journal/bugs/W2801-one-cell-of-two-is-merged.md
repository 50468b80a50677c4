# W2801: a merged cell's hours still count for the whole site

**Status:** mended

**Found by** a model that tested the library's clients and the operator's tools.

**How it showed.** One cell's name was merged over two days, and its site's other cell had one day. `size --hours` gave 15.7 Gbit/s in place of 8.34.

**Cause.** The fixes of W1902 and W2202 each guessed from the table's shape whether a row without a cell was the site's. No such guess can be right. The rows `A,1` and `A,` are the same bytes whether they are a cell and its site, or two days of one cell.

**Fix.** One rule replaces the guesses. At a site of several cells, a row without a cell is refused if the row above names a cell that this site has. Every merged name leaves such a row, whether it is merged over hours, days or sites.

**What else was weighed.** The finder proposed two more shapes to refuse. That would still misread a table with no column of days, and a name that is merged over sites.

**Test.** `faults.hours_with_one_cell_of_two_merged` and `faults.hours_with_a_cell_merged_over_sites` both failed without the fix. Three assertions of the two earlier tests demanded that such a row be accepted, which is this bug. They are replaced by a demand that a site's rows at the top give the right load.

**Cost.** Some tables that 0.7.0 read rightly are refused: those that do mean the whole site right below a cell. The message and the changelog say to move those rows to the top.
