# W1300: a site's crash ends the users of a cell that has not changed

**Status:** mended

**Found by** a model that checked the clients' record on the real programs.

**How it showed.** One cell was removed while the upper node was down, and the site then crashed. All users of its other cell were ended, and their open blocks given up.

**Cause.** The site saved one digest of all its cells. If that differed at a start, any cell that had been added since the pool's founding might have changed.

**Fix.** Each carrier's cell is saved by itself, in spare room beside that carrier's counters.

**Test.** `faults.cell_keeps_its_users_through_a_crash_while_another_is_being_removed`.

**Cost.** None.

**Rejected.** The 16 spare bytes of the MAC's state would leave 10 bits for each of 12 carriers, so one change in a thousand would go unseen.
