# L78: a swapped disk is never noted if the old one had a file that is left alone

**Status:** mended

**Found by** a model that retested the fix of [L75](L75-swapped-disk-is-adopted-early.md) on real processes. That fix brought it in, and no release had it.

**How it showed.** The spool disks had an earlier pool's file, and were swapped under running servers. After a power cut the hosts mounted the old disks, which gave proof. 67 to 99 blocks that the new disks had were named as lost, in 3 plays of 3.

**Cause.** Until the new disk had every file, the note named only the old one, though new blocks went to the new.

**Fix.** The note names both until then, so a start on either gives no proof.

**Test.** `faults.swapped_spool_disks_that_are_not_yet_whole_are_swapped_back`.

**Cost.** A file that is left alone never reaches the new disk: another pool's, or an upper node's cursors from before its pool grew. The next start after such a swap asks for `NODE.spools` to be removed.
