# L69: a restored `pool-map.json` passes for the original, since inode numbers are used again

**Status:** mended

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The map was restored with `cp` on ext4, and the application too, from before two removed servers were added again. Nothing was logged of a copy, and the 55 to 68 acknowledged blocks in their spools were named as lost.

**Cause.** [L40](L40-lagging-copy-of-the-map.md)'s stamp was the inode's number alone. Each write is a new file, and on ext4 two numbers took turns.

**Fix.** The stamp has the birth time too. It counts only if both the writer and the reader can see one, since the clients of a shared folder may differ. [L70](L70-servers-forget-the-maps-version.md) covers the same case by another witness.

**Test.** `membership.FileStore.TakesABackupThatGetsItsOldInodeNumberForACopy`.

**Cost.** None. A file system with no birth times has only the number, and a snapshot below the file system brings both back.
