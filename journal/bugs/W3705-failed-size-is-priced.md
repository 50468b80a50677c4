# W3705: a size that failed for its ports says that they hold, and is priced

**Status:** mended

**Found by** a model that sized 40 sites as an operator would.

**How it showed.** The page said "the servers' ports hold", named the shared link as what binds, and showed 125,481 against 475,632. An estimate's page did not give the failure at all.

**Cause.** Only the heading looked at whether the last size had held. A figure that the search had not raised was taken to be enough.

**Fix.** Such an answer has no `comparison`, `box_at_each_site` or `carriers_per_core`. The failure heads the page and is what binds, and a figure that was not searched reads `not known`.

**Test.** `sizing.Prices.AreNotGivenForASizeThatFailedWhichNamesItsCause`.

**The search.** It also gave up on a size whose refusals were for the shared link, if a few blank slots hid that a faster one helps. `faults.size_gives_a_box_its_sites_rows_of_the_trace` met that, and the search now raises the link. It still raises ports and cores one at a time, so it gives up on a size that lacks both.
