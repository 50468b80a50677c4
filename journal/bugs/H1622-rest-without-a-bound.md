# H1622: after three calls that hung, the uplink stops for ten times as long

**Status:** mended

**Found by** a model that tried the fix of T1305, which had caused it, on the real programs.

**How it showed.** An application took 0.2 s for each of three blocks, and was then quick again. It got no block for 2 s, and all uplink was refused meanwhile.

**Cause.** The rest after a slow call had no bound, and only the next call shows a recovery.

**Fix.** A rest lasts 50 ms at most. The play that found it was not repeated.

**Test.** `custody.SlowApplication.RestsOnlyBrieflyAfterCallsThatHung`.

**Cost.** An application that takes over 6 ms for every block loses more than a tenth of its downlink. By the rule, it loses half at 50 ms.
