# W42: a rebooted site airs a restored application's downlink for a UE that had ended

**Status:** mended

**With the [ledger](../ledger.md).** Downlink names the run that it is for, and a rebooted site is a new run. `faults.application_returns_from_a_backup_with_downlink_for_a_rebooted_site` plays it. The rest of this file describes 0.6.0.

**Found by** a model, on real processes. 0.5.0 has it too.

**How it showed.** The application was restored from a backup, and the site rebooted. While it joined, 13 to 290 slots aired for a UE that had ended before the reboot, in 3 plays of 3. None aired once this life had been told of its users.

**Cause.** A site guards its downlink only once it knows that a user has ended, and a reboot forgets that.

**Fix.** None, for lack of time to have one tested. The rebooted MAC has no UE yet that could get those slots.

**Test.** `faults.application_returns_from_a_backup_with_downlink_for_a_rebooted_site`, which is marked as open.

**Cost.** None.

**Tried.** On paper: to air nothing until the site has joined. Each reboot would then blank the downlink for as long as the census takes, which has no limit while servers are silent.
