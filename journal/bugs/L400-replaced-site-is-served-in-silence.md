# L400: a replaced site is served, and its loss has no page

**Status:** mended

**Found by** the search, at seed 41017024. 0.7.0 wrote it down as an assumption. A model then showed it on the real programs, and another found seed 91206741 behind the witness's excuses.

**How it showed.** A cut-off site was replaced, and later reached two servers that were cut from the upper node. All three lost power. 1,180 acknowledged blocks were lost with no gap and no page.

**Cause.** The upper node settled the old run, and nothing kept the servers from acknowledging more of it.

**Fix.** A [warrant](../warrants.md), which each server learns before it vouches. If a copy of a settled run still comes, from a later slot than its settling, the run is unsettled again.

**Test.** `custody.Warrants.AReplacedSiteGetsNoAckFromServersThatNeverHeardTheOther`, and `tests/search/fixed/replaced-site-serves-on-*.yaml`.

**Cost.** See the design's [costs](../warrants.md#what-it-costs).
