# L54: a restored backup loses blocks in silence once the servers have had a rolling restart

**Status:** mended

**Found by** three models that restored backups under 0.4.0, on real processes (`backup_after_rolling_restart`).

**How it showed.** A site was removed or switched off, the servers were restarted one at a time, and the application came back from a backup. Each user got an end with no gap and no alarm, and 113 to 340 acknowledged blocks were missing.

**Cause.** With the site's marks gone, only the holders' memory showed how far the application had synced. A restart forgot it, and the new boot was vouched for as intact.

**Fix.** Each new boot is told the site's `Progress`, and keeps it on its disk ([L53](L53-backup-reuses-numbers.md)). If the cursors give less, all of the site's orphans end with a gap of unknown length.

**Test.** `faults.backup_is_restored_after_a_rolling_restart_with_its_site_off`.

**Cost.** The sums do not say which place has gone back, so a user that has lost nothing gets such a gap too.

**Tried.** The first fix told the servers nothing in a life of the upper node that had not met the site, so a model that retested it still lost blocks once every server had been replaced in such a life. What any server answers is now passed on to the others (`faults.backup_is_restored_after_a_rolling_restart_that_began_with_the_upper_node`).
