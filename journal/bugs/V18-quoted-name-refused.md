# V18: a sheet of one column is refused for a quoted comma

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** A sheet of one column with the name `"Harbour, East"` is exit 2, as if its header were a title.

**Cause.** `refuse_table_under_a_title` looked for separators after the quotes were taken off. 0.3.0 read this sheet right.

**Fix.** A separator within one pair of quotes does not count.

**Test.** `tests/faults/test_sheet_guesses.py`.

**Cost.** None in a run.
