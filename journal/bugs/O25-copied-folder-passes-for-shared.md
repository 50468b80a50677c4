# O25: a folder that was copied from a host that had run passes for a shared one

**Status:** mended

**Found by** a model that tested the operator's tools of 0.4.0.

**How it showed.** `pool drain` exited with 0, and changed only that host's copy of the map.

**Cause.** The guard of [L4](L4-file-map-on-each-host.md) counted the nodes that had left files in the folder, and a copy brings another host's.

**Fix.** If the folder has facts of several hosts' nodes, the newest of two hosts must be within 3 s of each other. A copy's stand still.

**Test.** `faults.map_command_is_given_in_a_copy_of_a_used_folder`, `..._in_a_copy_from_a_running_host` and `..._in_a_folder_that_two_hosts_use`.

**Cost.** A shared folder needs `--shared` if all hosts but one have stopped. A copy still passes for 3 s after it was made, or until a node runs in it. With `history.mb: 0` there are no facts, and a copy of a used spool still passes.

**Tried.** Asking that two hosts' latest lives overlap: a tester passed that with a copy from a running host. On paper, the names in `lineage/`. Two hosts that share a folder differ there just as a copy does.
