# L87: a disk that is swapped under a running server is adopted though the old one has files that could not be read

**Status:** mended

**Found by** a model that tested the operator's tools on real processes, with time stretched 10 times. It is the rest of [L75](L75-swapped-disk-is-adopted-early.md).

**How it showed.** After a power cut both holders' spool files gave errors. Their disks were swapped while they ran, and they were restarted. They gave proof, and 59 to 70 blocks that the old disks had were named as lost, in 3 plays of 3.

**Cause.** The look for files knew only those that had been read whole, so it missed nothing on the new disk.

**Fix.** A life that could not read a file to its end, or list the folder, never takes a new disk for whole. The note then keeps both disks.

**Test.** `faults.unreadable_spool_disks_are_swapped_under_running_servers`.

**Cost.** After such a swap `NODE.spools` must be removed to give the old disk up, as after a swap while the server is down.
