# S552: one datagram spoils a site's term for good

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** A site named a term near 2^32. The next wrapped to 0, and no node claimed the site again, even after a revocation.

**Cause.** An upper node took a site's `Tenure` as it takes a server's. That was for a store that had gone back while all servers restarted, when only the site knew the old term.

**Fix.** A site says nothing of terms. Instead it follows a lower term once the one that it knows has been silent for 50 ms. No safety rests on that memory: a site forgets it in any crash, and the ledger's claim is the fence.

**Test.** `faults.one_sites_term_unseats_no_upper_node`.

**Cost.** Up to 50 ms more in that one case.

**Tried.** A bound on each rise was rejected, since a site can repeat it.
