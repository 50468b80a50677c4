# S2800: a rotation that no node saw is not recorded

**Status:** open

It is mended for rotations under 0.7.1, and open for keys that an earlier release retired.

**Found by** a model that tested the library's clients and the operator's tools.

**How it showed.** `keys stage`, `switch` and `retire` were all run while the pool was stopped. Later, three nodes started with the `master` from before, and a site got 479 ACKs in 8 s under the retired key.

**Cause.** After S2201, a node learnt of a rotation only from a file that had both keys. No node ever held one, and the last file forgets the old key.

**Fix.** `keys retire`, which is the last to see both keys, adds the rotation to the record in `DIR` and in etcd. The first node that has the new file then retires the old key. If one of the two cannot be written, the command says so, and a second run carries the folder's record to etcd. So does a node that runs from that folder. If neither can be written and no node with `master` was asked, the step is refused.

**What is left.** 0.7.0 kept no record, and its last file has no trace of the old key. The first `master` is a bare key. So it looks exactly like a new one from `ranpool keygen`, with which a stopped pool may start. To refuse every file of a lower version would forbid that, and one copy of another folder's file would shut the pool's own key out for good. So that was not built. The changelog says to delete old copies.

**Test.** `faults.key_that_was_rotated_in_a_stopped_pool_stays_refused` and `faults.key_of_a_stopped_pool_is_not_retired_without_a_record` both failed without the fix. `faults.key_that_an_earlier_release_retired_stays_refused` is marked. It writes the file that such a rotation leaves, and does not run 0.7.0.

**Cost.** `keys retire` writes to the folder and the store, and waits once more for a store that is down.
