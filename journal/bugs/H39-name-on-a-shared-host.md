# H39: a name that does not resolve changes a node's fingerprint, if its server shares a host

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** Two servers shared a host, each under a name of its own. One was removed, and its name deleted. The upper node restarted, and it and the pool refused each other: 77 and 71 acknowledged blocks stayed undelivered. A name that is missing only at the start did the same, and the node stayed out after it had found the name. 0.3.0 exited with 2 in both cases: see [H7](H7-retired-name.md).

**Cause.** An unresolved name was taken for a host of its own, and the dealing of servers to hosts is in the fingerprint.

**Fix.** `daemon/dealing.cpp`. Where servers share a host, a node notes the dealing in its folder's `shared-hosts.json`, and a server whose name does not resolve stays with those that it was with.
A node without that file, as on a new host, tries each host for each unresolved name until its fingerprint is that of a server or upper node that it has refused. It saves that dealing and exits with 3, to be started again. So it does if a name that it finds late changes the dealing.
If nothing is noted and all other servers are at one loopback address, an unresolved name is taken to be there too.
It only ever learns that more servers share a host, so a node that knows less cannot put two copies on one.

**Test.** `faults.upper_restarts_without_a_removed_name_of_a_shared_host`, `new_host_of_a_server_never_knew_a_removed_name`, `new_host_of_a_site_never_knew_a_removed_name` and `pool_on_one_host_restarts_without_a_removed_name`. `late_name_of_a_shared_host_ends_the_node` now starts without the file, since with it the node has no need to end.

**Cost.** One more start on a new host. The search ends after 2,000 dealings, which is two deleted names in a pool of 40 hosts. Beyond that, copy the file.

**Tried.** Dealing by the names as written, and refusing two names for one host, would have stopped pools that run today.
The first fix had no rule for loopback. A model found that such a pool's node restarted for ever: it learnt the empty dealing, which reads as none.
