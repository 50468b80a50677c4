# H852: two kinds of site are not taken over

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/limits.md`. A site that has never been served waits for its dead upper node, and a node whose application is slow keeps its sites.

**Cause.** Nothing stores that a node shares its storage ([H707](H707-new-site-of-a-dead-node.md)), and only a standstill counts as a fault ([H709](H709-hung-node-keeps-its-sites.md)).

**Fix.** None was tried, for lack of time. `ranpool pool move` moves either.

**Test.** `faults.site_of_an_upper_node_that_never_starts_is_served` is marked. The slow application has none.
