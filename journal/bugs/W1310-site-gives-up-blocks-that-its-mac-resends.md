# W1310: a site gives up blocks that its MAC still resends

**Status:** open

**Found by** a model that repeated the record check on a2936ff2.

**How it showed.** In 2 of 30 runs in stretched time, 60 and 46 PDUs that the MAC took for good got errors. One run also had seven gaps of blocks that the MAC had not given up. No acknowledged block was lost.

**Cause.** Not traced. An earlier run like these had left each block unscheduled for longer than the site's patience, which H1200's fix has shortened under TDD.

**Fix.** None was tried, for lack of time.

**Test.** None.
