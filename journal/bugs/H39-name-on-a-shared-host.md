# H39: a name that does not resolve changes a node's fingerprint, if its server shares a host

**Status:** open: a name that resolves late is mended, but a deleted one is not

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** Two servers shared a host, each under a name of its own. One was removed, and its name deleted. The upper node restarted, and it and the pool refused each other: 77 and 71 acknowledged blocks stayed undelivered. A name that is missing only at the start did the same, and the node stayed out after it had found the name. 0.3.0 exited with 2 in both cases: see [H7](H7-retired-name.md).

**Cause.** `place_on_hosts` in `daemon/folder.cpp` takes an unresolved name for a host of its own, and the dealing of servers to hosts is in the fingerprint.

**Fix.** A node exits with 3, and so is started again, if a name that it finds changes the dealing (`daemon/attendant.cpp`). For a deleted name there is none: make it resolve again, or give servers that share a host one name.

**Test.** `faults.late_name_of_a_shared_host_ends_the_node`, and `faults.upper_restarts_without_a_removed_name_of_a_shared_host`, which is marked as open.

**Tried.** Nothing was built for a deleted name. Dealing by the names as written would let both copies of a block lie on one host. The dealing has to be stored in the folder, or learnt from the pool.
