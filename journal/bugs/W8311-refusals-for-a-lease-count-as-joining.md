# W8311: attempts that a server refuses for want of a lease count as the site's joining

**Status:** mended

**Found by** a model that compared the metrics of 0.8.0 with their descriptions.

**How it showed.** `refused_for_joining` rose at a site that did not wait for its upper node.

**Cause.** A server's `refused_warrant` had no counter of its own at the site.

**Fix.** It has `refused_for_warrant`.

**Test.** `protocol.Refusals.ASiteNamesEachCauseAsItsServerDoes`.

**Cost.** A report's `refused_for` has one more cause.
