# H206: after etcd was emptied, nobody took a dead upper node's sites

**Status:** mended

**Found by** a model, which emptied etcd while one of two upper nodes was dead. No release had it.

**How it showed.** The dead node's sites had no downlink and no delivery for as long as it stayed down.

**Cause.** Only a term in the store said that a site's node shares its storage. A running holder writes that again, and a dead one cannot, so its sites looked like those of a node that has never started.

**Fix.** The servers remember each site's term. For a silent node's site with no term in the store, the others send them a `Tenure` of term 0, which they correct. A term in the answer allows the takeover. Taking every such site was rejected: its node may have ledgers of its own that it [has yet to copy](U205-shared-storage-begins-without-the-cursors.md).

**Limits.** If every server has restarted too, nobody answers with a term, and the operator moves the sites. An empty store cannot tell which ledger is the latest, so a node that was given the wrong storage does not decline such a site.

**Test.** `test_sites_of_a_dead_upper_node_are_taken_though_etcd_has_been_emptied`.
