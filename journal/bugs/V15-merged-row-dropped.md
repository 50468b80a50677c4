# V15: a carrier under a merged site is left out as a total

**Status:** open

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** A row with an empty site is left out, with only a note, if an ignored column says `Average`.

**Cause.** `is_total` in `config/inventory_csv.cpp` took a label in any column of a row with no site.

**Fix.** None yet.

**Test.** `tests/faults/test_sheet_guesses.py`, marked as open.
