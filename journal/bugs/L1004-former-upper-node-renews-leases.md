# L1004: an upper node that has lost a site renews its leases

**Status:** mended

**Found by** a model that tested [the lease](../leases.md) on real processes.

**How it showed.** With shared storage, a split left a site, its two servers and its upper node without the store. Another upper node took the site, and its page was accepted. The site then got 1,872 ACKs. Its side was destroyed, and nothing paged again.

**Cause.** To that side, the split looks like an outage of the store and of the other nodes. So its upper node goes on renewing the servers' leases.

**Fix.** Only a `Renewal` for that very site renews a lease. An upper node sends one only for a site that it serves, and only while it hears most servers or has read the store within 400 ms. A node that takes a site waits those 400 ms more for the leases. [Recorded starts](../recorded-starts.md#renewals) has the options, and the rule of 0.7.1, which asked the application's storage.

**Test.** `faults.page_is_accepted_for_a_site_that_is_cut_off_with_its_upper_node` and `faults.page_is_accepted_for_a_site_whose_upper_node_is_cut_from_its_storage_too`. `faults.site_is_served_while_the_store_and_another_upper_node_are_away` guards the service.

**Cost.** The uplink stops after about a second if the store and half of the servers are away together. A side with most servers serves on, so its page needs [`accept --powered-off`](W415-replaced-nodes-that-cannot-learn-it.md).
