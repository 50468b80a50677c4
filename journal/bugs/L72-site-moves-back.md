# L72: a site that moves back uses the numbers that its second host has used

**Status:** mended

**Found by** a model that followed the operator's procedures on real processes.

**How it showed.** A site moved to a new host, and had 56 to 69 blocks acknowledged while its upper node was down. It then moved back to its first host, which had not rebooted, and joined before the holders started. Those blocks were dropped as duplicates with no gap, in 8 plays of 8. One start with another `--state` did the same.

**Cause.** The first host's memory was whole, but out of date. Places that stood at the start of a later generation passed for vacancies.

**Fix.** The application's record has when a start with no memory last ended the site's users, and each `Welcome` says so. A site that was last welcomed before that joins as one that has rebooted. [L71](L71-move-is-rolled-back.md) covers a record that was restored.

**Test.** `faults.site_moves_back_before_its_second_hosts_blocks_are_delivered`.

**Cost.** 8 bytes in a `Welcome`, and in the record for each site.

**Tried.** On paper: distrusting the memory whenever the lineage is new. That misses the other `--state`, and would end every user at the upgrade from 0.4.0.
