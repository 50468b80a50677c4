# H852: two kinds of site are not taken over

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/limits.md`. A site that has never been served waits for its dead upper node, and a node whose application is slow keeps its sites.

**Cause.** Nothing stores that a node shares its storage ([H707](H707-new-site-of-a-dead-node.md)), and only a standstill counts as a fault ([H709](H709-hung-node-keeps-its-sites.md)).

**Fix.** The setting `pool.shared_storage` says that all upper nodes share one storage. The others then take the sites of a node that they have never seen, and a node whose application shares nothing refuses to start. It replaces a guess from who had taken the node's other sites, which helped only a node that had once run.

**A node that has never started** may have storage of its own, or share it. The rest of the pool sees the same in both cases. In the first, a takeover would hand the site's blocks to the wrong application, and have the right one refused. So only the operator can say, and the setting is off by default.

**A slow application** loses a site once a call has waited 3 s for its sync. That is a policy and stays: where the shared storage is slow, it would pass sites round, and each move replays a log.

**Test.** `faults.site_of_an_upper_node_that_never_starts_is_served` is unmarked, with the setting. `faults.upper_node_with_storage_of_its_own_is_refused_where_all_share` has the guard. The slow application has none.
