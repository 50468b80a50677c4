# H55: a server with no saved lineage is of no use while the upper node and another domain are down

**Status:** mended

**Since the ledger.** A server holds blocks from its start, and waits for no witness. `faults.server_is_installed_anew_while_another_and_the_upper_node_are_down` passes. The rest of this file describes 0.6.0.

**Found by** a model that retested [lineages](../lineages.md) on real processes. L20's fix brought it in.

**How it showed.** Of three servers one was dead, and another was installed anew while the upper node was away. There was no ACK until one of the two was back. The same follows a plain restart of a server whose disk has refused every write since its first start, and if all servers are such, a restart of all.

**Cause.** Such a server holds nothing until the upper node or two other domains know of it. It cannot tell a dead domain from one that is cut off and still listens to the server that it replaced.

**Fix.** None. This is an outage, and L20 lost blocks in silence, so that fix stays.

**Test.** `faults.server_is_installed_anew_while_another_and_the_upper_node_are_down`.

**Tried.** In the model, one witness is not enough (`model.lineages_need_TWO_DOMAINS`). On paper: keeping only "known" through a restart on a full disk. It also means that the server has been told who was replaced, and one that has forgotten that would serve a replaced site.

**Next design** (not built, not modelled). Keep the whole record in `node-state`, with its peers. That mends only the plain restart on a full disk. The marked test's new disk would still wait, since it has one witness.
