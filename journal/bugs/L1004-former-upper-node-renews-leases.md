# L1004: an upper node that has lost a site renews its leases

**Status:** open

**Found by** a model that tested [the lease](../leases.md) on real processes.

**How it showed.** With shared storage, a split left a site, its two servers and its upper node without the store. Another upper node took the site, and its page was accepted. The site then got 1,872 ACKs. Its side was destroyed, and nothing paged again.

**Cause.** To that side, the split looks like an outage of the store and of the other nodes. So its upper node goes on renewing the servers' leases.

**Fix.** None.

**Tried on paper.** With shared storage, a server that misses another upper node could need the store for its lease. The uplink would then stop while the store and any one upper node are away, for sites that are served whole today. There was no time to build and search that.

**Test.** `faults.page_is_accepted_for_a_site_that_is_cut_off_with_its_upper_node`, which is marked.
