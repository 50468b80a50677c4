# O1: a node with no room for its state fills the disk

**Status:** mended

**Found by** a model that gave 0.3.0 full, slow and failing disks.

**How it showed.** Free room went from 54.7 MB to 0, and a spool on that disk failed.

**Cause.** ext4 keeps what a failed `fallocate` got.

**Fix.** A node that runs without the file gives its parts' room back. The same case now leaves 54.3 MB.

**Test.** `faults.site_with_no_room_for_its_state_takes_none`.

**Cost.** The disk is full for the moment between the two calls.
