# W44: a staged shutdown with no fault raises the loss alarm

**Status:** mended

**With the [ledger](../ledger.md).** A drained site seals its run, and the ledger keeps that for good, whatever the map does later. `faults.map_changes_thrice_while_a_drained_site_and_all_other_hosts_are_off` plays it. The rest of this file describes 0.6.0.

**Found by** a model that tried the fix of [L85](L85-backup-from-an-earlier-drain.md), on real processes. That fix caused it.

**How it showed.** Three sites were drained in turn, and each one's upper node was stopped after it. All hosts rebooted. The first upper node named gaps and raised the alarm, in 3 plays of 3.

**Cause.** The later drains took its record three versions behind the store, which L85's fix took for a possible backup.

**Fix.** None. Stop the upper nodes last.

**Test.** `faults.map_changes_thrice_while_a_drained_site_and_all_other_hosts_are_off`, which is marked as open.

**Cost.** None.

**Tried.** The note still counted if a server had kept its word on how far the application had got. That mended this, and brought a silent loss back ([L92](L92-old-word-clears-an-old-drain.md)), so it was undone.
The store would have to date drains, which changes its format.
