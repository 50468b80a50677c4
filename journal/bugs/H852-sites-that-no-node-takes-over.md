# H852: two kinds of site are not taken over

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/limits.md`. A site that has never been served waits for its dead upper node, and a node whose application is slow keeps its sites.

**Cause.** Nothing stores that a node shares its storage ([H707](H707-new-site-of-a-dead-node.md)), and only a standstill counts as a fault ([H709](H709-hung-node-keeps-its-sites.md)).

**Fix.** In part. A dead node is now known to share its storage if another of its sites has been taken over, even to nodes that never saw it (`Heirs.ANewSiteOfALongDeadNodeIsTakenByNodesThatNeverSawIt`). `ranpool pool move` moves the sites that are left.

**A node that has never started** may have storage of its own, or share it. The rest of the pool sees the same in both cases. In the first, a takeover would hand the site's blocks to the wrong application, and have the right one refused.

**A slow application** loses a site once a call has waited 3 s for its sync. A lower bound was not built: where the shared storage is slow, it would pass sites round, and each move replays a log.

**Test.** `faults.site_of_an_upper_node_that_never_starts_is_served` is marked. The slow application has none.
