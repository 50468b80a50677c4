# L76: an emptied store passes for whole at the known version, and spooled blocks are given up

**Status:** mended

**Found by** a model that checked its own record on real processes. It is the rest of L18.

**How it showed.** Three spares had joined in one command. After a power cut etcd came back empty, and the operator added them again one at a time. The first command reached the known version, the other two counted as removed, and 82 to 221 blocks in their spools were named as lost, in 3 plays of 3.

**Cause.** The upper node took a spare that this store had never seen added for one that had just been removed.

**Fix.** It keeps such a server as its record has it.
By reading, a snapshot that has an earlier removal of the same server still counts once it passes the known version. That cannot be told from a removal that the operator has repeated after the restore.

**Test.** `faults.spares_are_added_to_an_emptied_store_one_at_a_time`.

**Cost.** A joined server that is dead for good must be added to a restored store, and then removed.
