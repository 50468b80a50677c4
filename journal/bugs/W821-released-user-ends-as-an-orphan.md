# W821: users that a returned site releases end as orphans

**Status:** open

**Found by** a model that checked the clients' record on real processes, after the fixes for 0.7.1.

**How it showed.** A site crashed and kept its users. While it was down, one server drained and two others restarted. The site returned and released users. Blocks for which it had heard no ACK came as in doubt, behind gaps that were not marked as given up. In the test, the user's end is unsettled too.

**Cause.** The drain withdraws the site's [warrant](../warrants.md), so its next run gets another. The restarts keep the earlier run unsettled. `SiteLink::has_last_word` takes an unsettled run with another warrant for a rival, which may have acknowledged more, so a Leave orphans the user.

**Fix.** None. The rule is the one that mended [W410](W410-block-after-a-settled-end.md).

**Tried on paper.** Taking a run's word for the users that it inherits. A host with a copy of the site's state inherits them too, and its word would settle an end while the first host has acknowledged more. The ledger would have to record that a run began from the very latest memory of the last, across a change of warrant. That changes a stored format, and there was no time to search it.

**Test.** `custody.Warrants.AUserThatAReturnedSiteReleasesLeavesNothingInDoubt`, which is marked as open. It does not show without the drain.
