# V15: a carrier under a merged site is left out as a total

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** A row with an empty site is left out, with only a note, if an ignored column says `Average`.

**Cause.** `is_total` in `config/inventory_csv.cpp` took a label in any column of a row with no site.

**Fix.** Such a row is left out only if the label is its cell or site_id, or is the first value of a row with no cell. Otherwise it is exit 2, as a possible total.

**Test.** `tests/faults/test_sheet_guesses.py`.

**Cost.** None in a run.
