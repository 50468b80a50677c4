# L92: one server's old word clears a backup from an earlier drain

**Status:** mended

**Found by** a model that tried a fix of [W44](W44-staged-shutdown-alarms.md), on real processes.

**How it showed.** As [L85](L85-backup-from-an-earlier-drain.md), but one server had been stopped or cut off since the backup, and kept its disk. 4 to 263 blocks were lost in silence, in 5 plays of 6, with no alarm in any.

**Cause.** That fix took any server's word on the application's progress for a witness, however old.

**Fix.** It was undone. The same model had seen the code without it name the loss, in 3 plays of 3.

**Test.** `faults.application_is_restored_from_an_earlier_drain_beside_a_server_that_was_off_since`.

**Cost.** W44 is open.
