# L62: a server whose spool files vanish does not write their blocks again

**Status:** open

**Found by** a model that swapped the spool disks of running servers, on real processes.

**How it showed.** The upper node was down, and every spool disk was swapped for an empty one. Each server counted one spool error and began a new file. Then all hosts lost power, the site's too, and 53 to 57 acknowledged blocks were lost, in named gaps.

**Cause.** Only the write that failed is tried again. The blocks of earlier files still count as spooled.

**Fix.** None.

**Test.** `faults.spool_files_are_deleted_while_blocks_wait`, marked as open.
