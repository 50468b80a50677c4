# L58: a backup from before a setting aside drops blocks that two servers hold

**Status:** mended

**Found by** a model that restored backups under 0.4.0, on real processes (`backup_with_users_aside --before`).

**How it showed.** 114 to 131 acknowledged blocks that nobody had got were dropped, in a gap and with the alarm, while the servers held them.

**Cause.** A site's mark of a later generation ended the users below it at once. That took each for one whose end had been synced, but a user may also have been set aside.

**Fix.** Those users become orphans, and end like any other: after what the servers hold, and with proof.

**Test.** `faults.backup_is_from_before_users_were_set_aside`. The fuzzers' rule for blocks in doubt had the same premise, and now allows one of a user below its site's mark of a later generation. A user that its site serves still may have none.

**Cost.** After a restore, a place's present user waits for a census, and for silent servers if there is no room to set the earlier ones aside.
