# W1708: a pool that moves to etcd forgets its map

**Status:** mended

**Found by** a model that tested the fix of S1100 on the real programs. That fix makes pools of DUs move.

**How it showed.** A pool of 0.7.0 had removed a site, and kept its map in the folder. After `etcd.yaml` was written, the map was at version 0, and the removed site got ACKs again. Nothing warned.

**Cause.** An empty etcd passed for a new pool, and the manual had no step that moves a store.

**Fix.** An empty etcd is refused while the folder has a map, and the manual says how to copy the documents. To import them unasked was rejected, since each host's copy of the folder may differ.

**Test.** `faults.map_moves_from_the_folder_to_etcd`. It copies only the map.

**Cost.** One more step for a pool that moves.
