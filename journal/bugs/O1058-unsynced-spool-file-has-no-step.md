# O1058: the manual had no step for a spool file that failed to sync at a start

**Status:** mended

**Found by** a model that played random steps of the manual on failing disks.

**How it showed.** `spool_foreign_files` stayed at 1 after the disk had healed.

**Cause.** By reading: the server takes that file's blocks and spools them anew, and leaves the file alone until its next start. That loses nothing, but the manual named no such case.

**Fix.** The manual now says to restart the server.
