# W1670: `size --hours` gives rows to the wrong cell, or drops them

**Status:** mended

**Found by** a model that tested the command-line tools.

**How it showed.** With hours by `cell_id` and cells named 1 and 2, the answer was 6.1 Gbit/s where 7.5 is right. The rows of a site called `#12` were dropped, and a namesake with another `site_id` lent its quiet hours. Hours by `site_id` alone, a row of units and merged sites were refused with untrue causes.

**Cause.** The inventory forgot the ids, so an id was compared with names. The rule for `#` was in the sheet's reader alone.

**Fix.** The inventory keeps the ids, and a row must agree with all that both files say. A name that several bear is refused. The rule for `#` is in `Csv`, and the answer names commented rows. Units and merged sites are read, and a row with no site that may be a total is refused.

**Test.** `tests/faults/test_size_hours.py`.

**Cost.** Hours whose id contradicts the sheet are refused. A saved scenario has no ids, so it refuses rows that have only an id, and matches the others by name.

**Tried.** On paper, saving the ids. The saved table is part of a pool's stored configuration, so an unchanged pool would look changed.
