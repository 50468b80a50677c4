# W410: a block comes after a settled end

**Status:** mended

**Found by** the search, once the witness checked for it.

**How it showed.** With warrants in place, 10 of 653 simulated schedules still did that, and then 3 of 3,000.

**Cause.** A clone's word that a user had left ended it as settled, though the first host had acknowledged more. A user with a named gap ended as settled, and a block of the gap turned up. By reading, `accept` also settled the ends of users that waited for silent servers.

**Fix.** While a run with another warrant is unsettled, a user that leaves ends as an orphan does. An end is not settled after a gap of acknowledged blocks, nor by `accept`.

**Test.** `tests/search/fixed/after-a-settled-end-*.yaml`.
