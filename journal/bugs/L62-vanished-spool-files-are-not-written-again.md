# L62: a server whose spool files vanish does not write their blocks again

**Status:** open where no write notices the loss, and mended where one does

**Found by** a model that swapped the spool disks of running servers, on real processes.

**How it showed.** The upper node was down, and every spool disk was swapped for an empty one. Each server counted one spool error and began a new file. Then all hosts lost power, the site's too, and 53 to 57 acknowledged blocks were lost, in named gaps.

**Cause.** Only the write that failed is tried again. The blocks of earlier files still count as spooled.

**Fix.** The disk tells a file that was deleted, cut or replaced from any other failure. The log then moves the blocks of all its files to new ones, oldest first, as it does to save room. A file that is still there stays until its blocks are synced again. A failed sync or a full disk moves nothing.

**Test.** `faults.spool_files_are_deleted_while_blocks_wait`; `live.FileDisk.TellsALostFileFromAFailedSync`.

**Cost.** All held blocks are written once more after such a loss. `spool_overdue_seconds_total` does not count that time.

**What remains.** Only a write that continues the missing file notices. A server that writes nothing more, that begins a new file just then, or that loses only older files, keeps those blocks in memory alone. `faults.spool_files_are_deleted_after_the_last_write` shows it, marked as open. Not tried: the disk's thread could look for its files at intervals.
