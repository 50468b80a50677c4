# L55: a backup that has users set aside ends them with no gap

**Status:** mended

**Found by** two models that restored backups under 0.4.0, on real processes (`backup_of_aside_user`, `backup_with_users_aside`).

**How it showed.** The orphans got their blocks and ended after the backup. After the restore each got a plain end, and 63 to 115 acknowledged blocks were missing and never named.

**Cause.** A server remembered one confirmed number a place, which was by then of a later user.

**Fix.** The site's `Progress` ([L53](L53-backup-reuses-numbers.md)) counts the users that are set aside. If the application started with less than a server was told, they end with a gap of unknown length. An upper node that starts with such users tells no progress before a server has answered it. While they wait for silent servers, the application's record says that it has gone back, since new users soon pass the old progress.

**Test.** `faults.backup_has_users_aside_that_have_since_ended`, `custody.CatchingUp.ALaterLifeStillKnowsThatAUserAsideIsFromABackup`.

**Cost.** None beyond L53's.
