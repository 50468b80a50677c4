# W654: on a copy of a shared folder, `ranpool keys` passed over a spare that had joined

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** All four steps of a rotation exited with 0, the last said that every node has the keys, and the joined site was cut off.

**Cause.** The copy has no map, which reads as the first map, where every spare is out.

**Fix.** Each node's answer has its map's version. If a server's or an upper node's is later than the folder's, no silent node counts as out.

**Test.** `faults.copy_of_a_shared_folder_overlooks_no_joined_spare`.
