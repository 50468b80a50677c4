# V1: sheets are misread, and the run says "Held"

**Status:** mended

**Found by** models that gave 0.3.0 operators' sheets.

**How it showed.** 20 MHz was played as 100, 41% as 15%, hours as cells and LTE as n78. "Summit Cell 1" was dropped as a total, subtotals became carriers, and a title was taken for the header.

**Cause.** Headings were guessed. `config/inventory_csv.cpp` knows a total only by a label that begins with the word, and takes a row with no site for a merged cell. `config/csv.cpp` takes the first line that passes as a header with any separator.

**Fix.** Nothing is [inferred from headings](../inventory.md). A plain total is left out and listed, and a row that may be one is exit 2. A header that commas, semicolons, tabs or bars separate is looked for first. What was left is [V13](V13-titles-subtotals-units.md).

**Test.** `inventory.Cells.SheetsThatWereOnceMisreadAreRefusedAndThenReadAsTheScenarioSays`, `ARowThatMayBeATotalIsNamedInAnError` and `tests/faults/test_sheets.py`.

**Cost.** A real site called "Total Garage" needs a `site_id` or another name.
