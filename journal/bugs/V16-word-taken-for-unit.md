# V16: a word of a mapped heading is taken for its unit

**Status:** mended

**Found by** a model that tested the fixes of V1 to V13 again.

**How it showed.** `UL util 95th pct` reads 0.35 as 0.0035, `Distance to M-hub` reads 12 km as 12 m, and `Fibre (yards)` is read as km.

**Cause.** `Headings::take` took any word that is also a unit's name, and did not know yards.

**Fix.** In a heading that is not a column's own name, `m`, `mi`, `ft` and `pct` are units only in brackets or after `in`, and are otherwise exit 2. Yards are a unit. A word that is no known unit is still part of the name.

**Test.** `tests/faults/test_sheet_guesses.py`.

**Cost.** None in a run.
