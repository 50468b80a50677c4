# W44: a staged shutdown with no fault raises the loss alarm

**Status:** mended

**Found by** a model that tried the fix of [L85](L85-backup-from-an-earlier-drain.md), on real processes. That fix caused it, and it was never released.

**How it showed.** Three sites were drained in turn, and each one's upper node was stopped after it. All hosts rebooted. The first upper node named gaps and raised the alarm, in 3 plays of 3.

**Cause.** The later drains took its record three versions behind the store, which L85's fix took for a possible backup.

**Fix.** Such a note still counts, for this life only, if a server has kept its word on how far the application had got. That would show a backup.

**Test.** `faults.map_changes_thrice_while_a_drained_site_and_all_other_hosts_are_off`.

**Cost.** The alarm still comes if the upper node restarts once more before the site does. By reading, L85 is back if the only servers that have kept their disks were off since the backup, which is [L53](L53-backup-reuses-numbers.md)'s case.
