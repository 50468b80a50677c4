# L60: a replaced upper node boots beside a server that missed the replacement

**Status:** mended

**Since the ledger.** An upper node takes [turns](../turns.md) in the store, so it needs no peer that remembers. The old ledger is stale, and its node exits with 4. `faults.replaced_host_boots_beside_the_other_server_of_two_and_a_rebooted_site` asserts that, with etcd. The rest of this file describes 0.6.0.

**Found by** a model that retested [lineages](../lineages.md) on real processes. 0.4.0 shows it too. It is a part of L42.

**How it showed.** A server was down while the upper node was replaced. After a power cut, that server and the old upper host booted first. The old application got 33 blocks that the replacement's already had, in 3 plays of 3.

**Cause.** One server's recognition lets an upper node begin. It stops as soon as a server that knows is up.

**Fix.** An upper node begins once servers of two domains have recognised its start, or one has and all other servers in service lie in one domain. Service needs two domains anyway.
Each site is a witness too, since it may outlast the office's power cut. An upper node names its lineage to a site (`Introduction`), and reads nothing of it until it is recognised. A site refuses an inherited lineage below the last that it met. That stops no node, and concerns only that site: the upper node logs it, and counts `refused_by_sites`.

**What is left.** A site remembers that only while it runs. If it has restarted, then in a pool of two, a replacement that began beside one domain and an old node that boots beside the other cannot know of each other, and each must deliver with one domain dead (P17).
In a larger pool, it takes two domains that were both down at the replacement, and boot with the old host before any other. Keep a replaced upper host from starting its node.

**Test.** `faults.replaced_host_boots_beside_a_server_that_missed_the_replacement`. It waited for the sync of an application that it had killed, and no longer does.
`replaced_host_boots_beside_the_other_server_of_two` has the site's word. `_and_a_rebooted_site` shows what is left.

**Cost.** An upper node that starts while only one domain of three or more runs delivers nothing, and reads nothing from its sites, until a second is up or the others are removed.
Protocol 8. Each start of an upper node takes one round trip more to each site, and delivers nothing of a site that cannot hear it.

**Tried.** On paper: a majority of the servers. That would mend larger pools too, but an upper node that restarts beside two servers of four would then serve nobody, where its sites' new users start today. The Spin model has no upper node's lineage, so neither rule is in it.
On paper: the site saves the lineage. A site that had saved a wrong one could then be cleared only by removing its own `lineage/`, which makes it a replacement, and a site with a new disk would know nothing all the same.
