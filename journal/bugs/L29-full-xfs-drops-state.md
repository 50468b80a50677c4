# L29: on a full XFS disk a site ignores its own state

**Status:** mended

**Found by** a model that gave 0.3.0 full, slow and failing disks.

**How it showed.** All users ended after one crash, and with the servers lost 422 of 529 blocks were.

**Cause.** XFS wants free room for a range that `fallocate` is asked for, even if the file has it all. On that error the node ran on empty memory.

**Fix.** A part that is there is used if its pages can be written (`MADV_POPULATE_WRITE`). If the node must still run without the file, it takes the file's contents along, and clears them there so that no later life trusts them.

**Test.** `faults.site_restarts_on_a_full_xfs_disk`, which needs root and `mkfs.xfs`.

**Cost.** Before Linux 5.14 such a site runs with `state_unsaved`, on its own data.
