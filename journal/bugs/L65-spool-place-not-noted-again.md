# L65: a spool's place is not noted once the disk has room again

**Status:** mended

**Found by** a model that followed a lead, on real processes.

**How it showed.** The servers' folders refused writes at their first start, and were then mended. After a later power cut their spool disks were mounted late. They gave proof, and 70 acknowledged blocks that the disks had were named as lost.

**Cause.** `NODE.spools` was written only at the start. A failure was logged, and not tried again.

**Fix.** A thread tries again once a second. It also keeps the label of [L64](L64-wrong-spool-disk-gives-proof.md).

**Test.** `faults.spools_are_first_used_while_their_places_cannot_be_noted`.

**Cost.** Two threads that sleep. For a spool on its own mount, one reads the mount table and the label once a second. A folder that takes no write from a place's first use until the power cut still has no note.
