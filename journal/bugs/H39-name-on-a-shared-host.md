# H39: a name that does not resolve changes a node's fingerprint, if its server shares a host

**Status:** open

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** Two servers shared a host, each under a name of its own. One was removed, and its name deleted. The upper node restarted, and it and the pool refused each other: 77 and 71 acknowledged blocks stayed undelivered. A name that is missing only at the start does the same, and the node does not exit when it finds it. 0.3.0 exited with 2 in both cases: see [H7](H7-retired-name.md).

**Cause.** `place_on_hosts` in `daemon/folder.cpp` takes an unresolved name for a host of its own, and the dealing of servers to hosts is in the fingerprint.

**Fix.** None. Give servers that share a host one name, or make the name resolve again and restart the node.

**Test.** `faults.upper_restarts_without_a_removed_name_of_a_shared_host`, which is marked as open.

**Tried.** Nothing was built. Dealing by the names as written would let both copies of a block lie on one host. The dealing has to be stored in the folder, or learnt from the pool.
