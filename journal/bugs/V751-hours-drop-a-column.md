# V751: the table of hours drops a mapped column

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** With the cells under the heading `Sector`, each got its site's highest load, and the answer had three times the cores.

**Cause.** The table was read without the sheet's headings, and other columns were dropped in silence.

**Fix.** A heading means what it means in the sheet. Each column that is left out is named. If one has the name of a cell while no column gives the cell, the table is refused.

**Test.** `faults.size_reads_hours_under_the_sheets_headings`.

**Rejected.** Refusing every unknown heading would refuse a week's export for its column of dates, which 0.7.0 read rightly.
