# W36: `receive_file` can save the end of an unfinished checkpoint as part of its map record

**Status:** mended

**Found by** a model, by reading the example.

**How it showed.** With a longer `FILE.checkpoint.new` in place, as a crash before its rename leaves, the next checkpoint ended in that file's bytes. A start from it gives the pool a record that was never saved.

**Cause.** The file was opened without `O_TRUNC`, and the record is whatever follows the cursors. No other file that is replaced is opened so.

**Fix.** It is truncated.

**Test.** `faults.receivers_checkpoint_has_nothing_of_one_that_a_crash_left`.

**Cost.** None.
