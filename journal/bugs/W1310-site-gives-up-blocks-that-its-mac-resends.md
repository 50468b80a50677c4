# W1310: a site gives up blocks that its MAC still resends

**Status:** mended

**Found by** a model that repeated the record check on a2936ff2.

**How it showed.** In 2 of 30 runs in stretched time, 60 and 46 PDUs that the MAC took for good got errors. One run also had seven gaps of blocks that the MAC had not given up. No acknowledged block was lost.

**Cause.** With memory full, only a UE's oldest block is admitted. The MAC kept offering later ones, so the oldest went unscheduled for 256 to 1,700 slots. It had not overridden `will_resend`, and the site took that for a no after 200.

**Tried.** Longer and shorter waits. A MAC that has dropped the block makes the same calls, so each wait was wrong for one of them ([H1200](H1200-patience-counts-only-uplink-slots.md)).

**Fix.** `will_resend` has no default, and [the site obeys it](../asking-the-mac.md).

**Test.** `fapi.OwnMac.AMacThatInsistsOnALaterBlockWhileMemoryIsFullMayStillResendTheOlder`, whose MAC now answers, and `fapi.While/LeftOut.StaysOpenForAsLongAsItsMacClaimsIt`. A `static_assert` beside them shows that a MAC with no answer does not compile.

**Cost.** Each MAC needs that method.
