# W21: a shutdown with every site drained raises the alarm for a loss

**Status:** mended

**With the [ledger](../ledger.md).** A drained site seals its run, and the ledger keeps that for good, whatever the map does later. `faults.drained_site_is_added_while_all_hosts_are_off` plays it. The rest of this file describes 0.6.0.

**Found by** a model, on real processes.

**How it showed.** All sites were drained, and all hosts rebooted. Each user got a gap of unknown length, though the application had every block.

**Cause.** The proof looked only at the servers, of which all had restarted.

**Fix.** A site starts no block while its view says that it is drained. Once it reports that it has left under such a view, the upper node notes that in the application's record, and ends its users with no gap. So it does once a removed site's users have ended.
The note counts only while the store itself still has the site drained or removed, since the record may be from a backup.

**What is left.** The alarm still comes if the site is added while the upper node is down, if the store is away at the start, or if the nodes stop before the upper node has read that the site has drained.
A site that is only stopped gives no such promise, so drain the sites before all hosts reboot.

**Test.** `faults.drained_site_and_all_other_hosts_reboot`, and `removed_site_`.
`faults.drained_site_is_added_while_all_hosts_are_off` shows what is left, and is marked as open.

**Cost.** A site that is called back serves only once its upper node has saved that map.

**Tried.** On paper: keeping the note through an `add` that the upper node has not yet acted on. A backup from the drain has the same record, after the site has served again and lost blocks, so that would hide a true alarm. The servers' saved version of the map does not tell the two apart, since they read the `add` from the store themselves.
