# L23: after 128 write errors a spool never writes again

**Status:** mended

**Found by** a model that gave 0.3.0 full, slow and failing disks.

**How it showed.** Both servers stopped at 128 files of 3 MB in all, and a later power cut lost 4,144 of 8,779 blocks.

**Cause.** Each failed write closes a file, and nothing was written once the list of files was at its capacity. Files were merged only for their bytes.

**Fix.** The list has no limit, and beyond 128 files the oldest are merged.

**Test.** `spool.Spool.GoesOnWritingAfterAnyNumberOfErrors`.

**Cost.** Beyond 256 files the list allocates.
