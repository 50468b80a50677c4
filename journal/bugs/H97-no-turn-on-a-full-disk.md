# H97: an upper node that restarts on a full disk never gets its turn

**Status:** mended before any release had it

**Found by** `service.short`, when a model ported it to the ledger.

**How it showed.** The pool's folder had no block and no inode left. The upper node restarted, and served nobody. 0.6.0 served.

**Cause.** The turns are a file, which was replaced by way of a new one. And each start of the rig's application claims its ledgers with two new files.

**Fix.** A spare file keeps room. On a full disk the text is written there, and the two files trade names. The application's new files there take the room of its last start's, by renaming, and are kept at least twice as long as the ledgers.

**Test.** `service.short`.

**Cost.** One more file. A first start still needs room, and so does any start on a file system that copies on write or cannot exchange names, such as NFS.
