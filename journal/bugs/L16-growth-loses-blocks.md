# L16: the documented growth loses blocks that intact spools hold

**Status:** mended

**Found by** models that grew pools of 0.3.0 by the manual.

**How it showed.** Spares that had joined counted as removed, and 250 to 291 blocks were given up. With users set aside, about 335 blocks were lost with no gap.

**Cause.** The manual had the map and the state removed, since neither opened at another size. The map was the only record that a spare had joined. The cursor file's layout depends on the size, and the file did not say which.

**Fix.** A growth removes nothing. A map for fewer servers or sites opens as it is. Sites keep their state, and an upper node's starts again from the application's cursors. `ranpool upper` has a cursor file for each size, and takes each place from whichever file is furthest, so a mistyped size does no harm either.

**Test.** `tests/faults/test_growth.py`, and `custody.SavedCursors.OutliveGrowthAndAWrongCount`.

**Cost.** A cursor file of 0.3.0 or earlier does not say its size: see L44.
