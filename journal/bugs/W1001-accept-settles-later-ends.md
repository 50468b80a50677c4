# W1001: users end as settled after an `accept`

**Status:** mended

**Found by** a model that checked the clients' record on real processes.

**How it showed.** The page for a silent site was accepted, and the site then came back from a reboot. Its users ended as settled, though blocks were lost or came later. In a third play only the upper node was cut off. The site got ACKs after the `accept`, and a blackout lost those with no page.

**Cause.** The ledger did not tell a run that the operator had settled from one that witnesses had. Only users that were orphans already were kept from a settled end, and only until the upper node restarted. And servers read the store's warrants only when the map changed.

**Fix.** Such a run is noted in the ledger with the generations that it can have served, and their ends are unsettled. The field is where earlier releases left zeros. [The lease](../leases.md) mends the third play.

**Test.** `custody.Warrants.UsersThatEndLongAfterAnAcceptEndUnsettled` and `custody.Leases.AnAcceptedPageStandsUntilThoseOfSilentServersHaveEnded`.
