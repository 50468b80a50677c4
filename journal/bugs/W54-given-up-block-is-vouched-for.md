# W54: a restored ledger took a block that was given up for an acknowledged one

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 1 of about 2,400 schedules.

**How it showed.** A block that the MAC had given up came back from a restored spool to an application that had begun empty, and was handed over without `in_doubt` (simulated).

**Cause.** A mark passes given-up blocks once a ledger has their gap, and vouched for all numbers below it. Another ledger does not have that gap.

**Fix.** A user whose mark has passed such blocks is reported by a `Splice` that says where the last of them ended, and the mark vouches for nothing below that.

**Test.** `tests/search/fixed/given-up-block-reaches-a-new-ledger.yaml`.

**Cost.** That user's marks take 36 bytes in place of 12, for the rest of its stay in the run.
