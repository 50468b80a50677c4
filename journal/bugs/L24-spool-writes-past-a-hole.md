# L24: once its newest file is deleted, a spool writes where it cannot read

**Status:** mended

**Found by** a model that played an operator's slips on 0.3.0.

**How it showed.** 299 to 338 blocks were lost in a power cut, with no spool error counted.

**Cause.** Each write opened the file by name and made it if need be, so it had a hole in place of its header.

**Fix.** A write that continues a file fails unless the file has the expected length, and the retry begins a new one. A new file is made exclusively, with mode 0600 where it had 0644. Only files that the server has read or made are removed.

**Test.** `faults.spool_files_are_deleted_while_nothing_needs_them`; `live.FileDisk.DoesNotWriteOnInAFileThatWasDeletedOrCut` and `NeitherOverwritesNorRemovesAFileThatItHasNotRead`.

**Cost.** One `stat` a write, on the disk's thread.
