# L75: a disk that is swapped under a running server takes the old one's place before it has its blocks

**Status:** mended

**Found by** a model that retested the fix of L64 on real processes.

**How it showed.** Each server's spool disk was swapped for one with no room for the blocks. After a power cut of all hosts the servers gave proof, and 61 to 72 blocks that the old disks had were named as lost, in 4 plays of 4.

**Cause.** The note took the new disk's label within a second, whether or not the blocks had been written again.

**Fix.** It forgets the old label only after a look, begun since the swap, has found every file of the spool. Until then a start finds another disk, and gives no proof.

**Test.** `faults.spool_disks_are_swapped_for_ones_that_take_no_block`.

**Cost.** The first fix brought in [L78](L78-swapped-disk-is-never-noted.md), which has the cost.
