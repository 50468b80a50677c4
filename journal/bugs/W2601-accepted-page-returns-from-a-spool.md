# W2601: an accepted RanpoolLedgerBehind came back when servers read their spools again

**Status:** mended

**Found by** a model that followed the manual's procedures on real processes.

**How it showed.** After a backup, a site rebooted, servers spooled some of its blocks, and it rebooted again. The backup was restored and adopted, and the page was accepted. When the pool was stopped and started, the page was back, and about 130 blocks came as recovered. Nothing was lost that the first page had not covered.

**Cause.** A server that restarts reads its spool files again, with blocks that it had freed. These are of a run that the restored ledger never knew, so `Ledger::expect_run` took the storage to have gone back.

**Fix.** The ledger's `Adopted` line has the slot of the `accept`, and an unknown run's copy from before it raises no page. A line of 0.7.1 reads as slot 0.

To ignore all unknown runs after an `accept` would hide a second restore, for which such a block can be the only evidence. That still shows, by copies with later slots. A wrong guess was that the spool's format had to change to order a run against the `accept`: each copy already has its slot.

**Test.** `faults.accepted_page_stays_away_when_servers_read_their_spools_again`.
