# O8: a disk that syncs in 12 ms misses the spool's 50 ms

**Status:** mended

**Found by** a model that gave 0.3.0 full, slow and failing disks.

**How it showed.** Blocks were 6.5 ms overdue whenever a file was begun.

**Cause.** A new file's folder was synced after the file, so a block could wait for three syncs.

**Fix.** The two run side by side. That needs a disk that takes two syncs at once, as a journal's group commit does.

**Test.** `faults.first_write_to_a_spool_takes_one_sync`.

**Cost.** A short-lived thread for each new file.
