# L52: a spool that is bound before its disk is mounted is taken for empty

**Status:** mended

**Found by** a model that followed a lead on 0.4.0, on real processes.

**How it showed.** Each server's spool was a bind mount of a folder on a second disk. After a power cut the bind was made before that disk was mounted, as a container's volume may be. The servers found nothing and gave proof, and the spooled blocks were named as lost.

**Cause.** A server noted only where the mount was, and there was one.

**Fix.** `NODE.spools` also has what of its file system is mounted there. If that differs, the disk counts as not mounted.

**Test.** `faults.spools_are_bound_before_their_disks_are_mounted` and `bound_spool_was_noted_by_the_fourth_release`.

**Cost.** A server whose spool is bound from a new source on purpose writes nothing and gives no proof until `NODE.spools` is removed.
