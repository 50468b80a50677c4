# L79: a cursor file that is cut under a busy `ranpool upper` stays one page long

**Status:** mended

**Found by** a model that tested the library and `ranpool upper` on real processes, with time stretched 10 times. It is the rest of [L59](L59-cursor-file-made-anew-in-part.md).

**How it showed.** 512 users were set aside, and the file was truncated. The node wrote 4,096 of its 36,864 bytes again, and counted no error. After a reboot, 61 to 76 acknowledged blocks were dropped with no gap or alarm, in 3 plays of 4.

**Cause.** The disk checked a file's size only before an append, and remembered the length of the last write for the file's.

**Fix.** It remembers the most, and checks before every write. An older copy that is written over the file in place has the same size and inode, so a node that has written its file also writes all of it once a second.

**Test.** `faults.ledger_files_are_lost_replaced_or_cut_under_a_busy_node` and `application.LedgerFiles.ArePutRightWithinASecondIfOlderCopiesAreWrittenOverThem`.

**Cost.** One more `stat` for each write, and one whole write each air second, also while idle.
