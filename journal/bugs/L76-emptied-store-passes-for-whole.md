# L76: an emptied store passes for whole at the known version, and spooled blocks are given up

**Status:** mended

**Found by** a model that checked its own record on real processes. It is the rest of L18.

**How it showed.** Three spares had joined in one command. After a power cut etcd came back empty, and the operator added them again one at a time. The first command reached the known version, the other two counted as removed, and 82 to 221 blocks in their spools were named as lost, in 3 plays of 3.

**Cause.** The upper node took a spare that this store had never seen added for one that had just been removed.

**Fix.** It keeps such a server as its record has it.
So it does if the store's removal is no later than the server's last addition, as in a snapshot that has an earlier removal. That lost 65 blocks in a play. `ranpool pool advance` dates every removal anew, so it is the operator's word that the map is right.

**Test.** `faults.spares_are_added_to_an_emptied_store_one_at_a_time`, and `store_is_restored_from_before_removed_servers_were_added_again`.

**Cost.** A joined server that is dead for good must be added to a restored store, and then removed. So must one whose removal was repeated there at such an early version, unless `advance` follows.
