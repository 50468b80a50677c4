# L4: a command changes one host's copy of the map

**Status:** mended

**Found by** a model, on real processes (`file_map_on_each_host`).

**How it showed.** Two commands exited with 0, and two thirds of the blocks were then dropped.

**Cause.** Nothing asked whether the nodes shared the file.

**Fix.** The [proof by views](../views.md) stopped the loss, but the site then never served. A command now refuses a file map in a pool on several hosts, unless nodes of two hosts have used that folder or it is given `--shared`.

**Test.** `faults.map_commands_are_given_on_different_hosts`.

**Cost.** A pool with a copy of the folder on each host needs etcd to change its map.

**Tried.** A flag for repeating each command on every host. The copies' versions drift apart, since a node writes `drained` only into its own (H31).
