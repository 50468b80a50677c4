# L408: a loaded or restarting upper node pages late, or never

**Status:** mended

**Found by** a model that recorded real processes on a very loaded host. Another found the second cause by reading.

**How it showed.** Two runs lost blocks, and had no page 1.1 to 1.4 s after the upper node's start.

**Cause.** The page's second was counted in ticks, which a loaded node skips. It also began again with each start of the node, and each move of the site.

**Fix.** It is counted on the steady clock, and the ledger keeps it in tenths. One stall counts for a tenth at most. A node that stops pages at once if two domains have restarted beside a replaced run.

**Test.** `upper.Alarm.PagesInTimeOnANodeThatSkipsMostOfItsTicks` and `PagesThoughNoLifeOfTheNodeLastsASecond`.
