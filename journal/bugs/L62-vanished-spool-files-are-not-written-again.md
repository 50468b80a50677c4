# L62: a server whose spool files vanish does not write their blocks again

**Status:** mended

**Found by** a model that swapped the spool disks of running servers, on real processes.

**How it showed.** The upper node was down, and every spool disk was swapped for an empty one. Each server counted one spool error and began a new file. Then all hosts lost power, the site's too, and 53 to 57 acknowledged blocks were lost, in named gaps.

**Cause.** Only the write that failed was tried again. The blocks of earlier files still counted as spooled.

**Fix.** The disk's thread looks at its files ten times a second, and at each write. If one is deleted, cut or replaced, the log moves the blocks of that file and all older ones to new files, oldest first, as it does to save room. A file that is still there stays until its blocks are synced again. A failed sync or a full disk moves nothing.

**Test.** `faults.spool_files_are_deleted_while_blocks_wait` and `spool_files_are_deleted_after_the_last_write`; `live.FileDisk.TellsALostFileFromAFailedSync` and `NoticesWithNoOrderThatAFileIsDeletedCutOrReplaced`.

**Cost.** Two `stat` calls for each file, ten times a second, and none while there is no file. After a loss the blocks are in memory alone for up to 0.1 s and the time to write them, which `spool_overdue_seconds_total` does not count. Damage inside a file that keeps its length shows only at the next start.

**What failed.** At first only a write that continued the missing file noticed. That missed a server that wrote nothing more, that began a new file just then, or that lost only older files.
