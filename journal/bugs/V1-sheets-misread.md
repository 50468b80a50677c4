# V1: sheets are misread, and the run says "Held"

**Status:** open

**Found by** models that gave 0.3.0 operators' sheets.

**How it showed.** 20 MHz was played as 100, 41% as 15%, hours as cells and LTE as n78. "Summit Cell 1" was dropped as a total, subtotals became carriers, and a title was taken for the header.

**Cause.** Headings were guessed. `config/inventory_csv.cpp` knows a total only by a label that begins with the word, and takes a row with no site for a merged cell. `config/csv.cpp` takes the first line that passes as a header with any separator.

**Fix.** Partly mended: nothing is [inferred from headings](../inventory.md), and a total needs a whole word. Subtotals in another column, and titles, are open.

**Test.** `inventory.Cells.SheetsThatWereOnceMisreadAreRefusedAndThenReadAsTheScenarioSays` holds, and so does `faults.site_whose_name_begins_like_a_total`, which fails on 0.3.0. `faults.subtotals_of_regions` and `title_with_the_words_of_a_header` show the rest.
