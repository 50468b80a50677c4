# V17: some totals are played as sites

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `Total,2,100` under `region,site,bandwidth_mhz` is played as a site, as are `Gesamtergebnis`, `GRAND_TOTAL` and `Total*`.

**Cause.** Beside a named site only a label that ends in ` total` counted, and `config/totals.cpp` lacked these spellings.

**Fix.** Each is exit 2, as a possible total. Totals are still known by a list of words.

**Test.** `tests/faults/test_sheet_guesses.py`.

**Cost.** None in a run.
