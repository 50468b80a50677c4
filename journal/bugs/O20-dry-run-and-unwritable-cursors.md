# O20: an upper node's dry run says "in order" of a folder in which no cursor can be saved

**Status:** mended

**Found by** a model, which followed a lead on the wording of that dry run.

**How it showed.** Exit 0 with `--spool` on a read-only disk. Such a node starts, and takes no block.

**Cause.** Only a server's dry run checked that the folder can be written.

**Fix.** Both do.

**Test.** `faults.dry_run_knows_that_no_cursor_can_be_saved`.

**Cost.** None.
