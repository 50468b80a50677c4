# W2601: an accepted RanpoolLedgerBehind comes back when servers read their spools again

**Status:** open

**Found by** a model that followed the manual's procedures on real processes.

**How it showed.** After a backup, a site rebooted, servers spooled some of its blocks, and it rebooted again. The backup was restored and adopted, and the page was accepted. When the pool was stopped and started, the page was back, and about 130 blocks came as recovered. Nothing was lost that the first page had not covered.

**Cause.** A server that restarts reads its spool files again, with blocks that it had freed. These are of a run that the restored ledger never knew, so `Ledger::expect_run` takes the storage to have gone back.

**Tried.** Nothing was built. To ignore unknown runs after an `accept` would hide a second restore, for which such a block can be the only evidence. A copy names its run, and that id does not say whether the run began before the `adopt`. A fix needs that order in each copy, and so in the spool's format.

**What changed.** The changelog no longer says that the page never comes back, and the manual says to accept it again.

**Test.** `faults.accepted_page_stays_away_when_servers_read_their_spools_again` is marked.
