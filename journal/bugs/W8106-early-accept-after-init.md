# W8106: an early `accept` after `pool init` counts earlier blocks as lost

**Status:** mended

**Found by** a model that tested 0.8.0. `lost_blocks_total` read 856 with nothing lost. That run was not kept, so the cause is that of a unit test which shows the same.

**Cause.** A ledger that began empty names a gap for all that its users had sent before, once the servers have answered. Such gaps count as `earlier_blocks` while the page stands, or if an adoption has ended the user ([W2500](W2500-restore-counts-too-many-as-lost.md)). After `pool init` there is no adoption.

**Fix.** An `accept` covers the gaps below the marks that the upper node has by then.

**Test.** `custody.CatchingUp.GapsThatAreNamedAfterTheAcceptOfALedgerThatBeganEmptyAreNoLoss`.

**Cost.** None. The marks are kept in memory only, so a restart between the `accept` and the gap still counts it as lost. That errs towards a page.

**Rejected.** To count every gap whose samples the site has freed as earlier: after a second restore, that count may be the only page.
