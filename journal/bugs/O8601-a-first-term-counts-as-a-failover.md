# O8601: adding a site and an upper node raises `RanpoolSitesFailedOver`

**Status:** mended

**Found by** a model that tested the operator's tools of 0.8.0.

**How it showed.** All upper nodes shared their storage, and `apply` added a site and an upper node. Nothing failed. The ticket stood for 5 minutes, and a log said "has taken site-2 from upper-2, which is silent".

**Cause.** Each site that came from a node that was not present counted as taken over, though nobody had ever had it. After W8600 that still happened with `pool.shared_storage`, and after a `remove`.

**Fix.** A site's first term counts in `sites_moved_in_total`. `sites_covered` still raises the ticket for as long as the site's own node is in service and does not run.

**Tests.** `upper.DeclaredUnseenNode.LendsItsSiteBeforeItIsAddedWhichIsNoFailover` and `upper.UnseenNode.LosesItsSiteOnceItIsRemovedWhichIsNoFailover`.

**Cost.** None.

**A wrong guess.** A drained node that is stopped while its heir still reads the ledger seemed to count as a failover too. A test showed that the drain does not end before the heir serves. A stop without a drain does count, as the manual says: SIGTERM hands nothing over.
