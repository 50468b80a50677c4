# W821: users that a returned site releases end as orphans

**Status:** mended

**Found by** a model that checked the clients' record on real processes, after the fixes for 0.7.1.

**How it showed.** A site crashed and kept its users. While it was down, one server drained and two others restarted. The site returned and released users. Blocks for which it had heard no ACK came as in doubt, behind gaps that were not marked as given up. In the test, the user's end is unsettled too.

**Cause.** The drain withdraws the site's [warrant](../warrants.md), so its next run gets another. The restarts keep the earlier run unsettled. `SiteLink::has_last_word` takes an unsettled run with another warrant for a rival, which may have acknowledged more, so a Leave orphans the user.

**Fix.** A site shows its memory's warrant while it waits for a new one. Memory that is a copy, is behind or has lost its age makes that number odd. If the number is the last that the ledger has issued, no other host has had one since, and the run is the *heir* of the runs that had it. The ledger gives them the new number too, so they are its forebears and no rivals. A warrant under which a user was disowned gets no heir. No stored format changes.

**Tried on paper.** Taking a run's word for the users that it inherits. A host with a copy of the site's state inherits them too.

**Test.** `custody.Warrants.AUserThatAReturnedSiteReleasesLeavesNothingInDoubt`, and `ACopyOfAReturnedSitesStateSettlesNoEnd` beside it.
