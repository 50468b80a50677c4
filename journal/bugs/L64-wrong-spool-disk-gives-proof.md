# L64: a wrong, empty disk at the spool's mount point counts as proof that no copy is left

**Status:** mended

**Found by** a model that followed a lead, on real processes.

**How it showed.** After a power cut each server started with another, empty file system where its spool disk belongs. They gave proof, and 57 to 90 acknowledged blocks that the right disks had were named as lost. A volume that was merely not mounted was already noticed ([L17](L17-unread-spool-gives-proof.md), [L52](L52-spool-bound-too-early.md)).

**Cause.** `NODE.spools` had the mount point and the mount's root, which are the same for any whole disk.

**Fix.** A spool on a mount of its own gets a file `label` with a random number, which `NODE.spools` has too. A server that finds another label, or none, sets `spool_unread`. It still writes there, since the old disk may be dead, and notes both. `ranpool upper` does not start.
A disk that is swapped under a running server gets all its blocks ([L62](L62-vanished-spool-files-are-not-written-again.md)), and takes the old one's place in the note once it has them ([L75](L75-swapped-disk-is-adopted-early.md)). A label in memory counts only within its boot.

**Test.** `faults.wrong_spool_disks_are_mounted_at_one_start`. The uses that must go on working are in `spool_disks_are_replaced_for_good`, `spool_disks_are_wiped_under_running_servers` and `spool_in_memory_is_gone_after_a_reboot`.

**Cost.** A new disk cannot be told from a wrong one. So after a spool disk is replaced or wiped while its server is down, that server gives no proof and cannot finish a drain until `NODE.spools` is removed. A label is known only from this release's first start on. An older snapshot of the same disk has the same label.

**Options that lost.** The file system's id: XFS gives the device's number, which may change at a boot. Writing nothing on the unknown disk, as below a missing mount: a plain replacement would then leave the server with no spool.
