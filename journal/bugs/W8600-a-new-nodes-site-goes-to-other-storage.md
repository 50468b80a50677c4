# W8600: a new upper node's site goes to another application

**Status:** mended

**Found by** a model that tested the operator's tools of 0.8.0.

**How it showed.** The upper nodes shared their storage, and `apply` added a site and an upper node with storage of its own. All of that site's blocks went to the others' application. Its own node exited with 4. The `adopt --empty` that its last line names was refused with "no upper node has taken a turn".

**Cause.** A new node is out until `pool add`, so its duty is to leave. `Succession::wants` took that for the operator's word that its sites may go. Another node entered itself for the site, and `pool add` admitted that one's storage. The `adopt` found no site of the named node, and no refusal either, since a holder that runs wipes those from the store.

**Fix.** A site that has never been served leaves a node of unknown storage only if the map has moved the site or removed the node. An `adopt` for a node whose site another has taken now names the holder and the two ways out.

**Tests.** `upper.UnseenNode.KeepsItsSiteBeforeAndWhileItIsAdded`, `faults.applied_site_waits_for_its_upper_node_with_storage_of_its_own`, and `faults.adopt_says_how_a_node_gets_its_site_out_of_the_shared_storage`, which also follows the steps of that message.

**Cost.** A drain of a node that has never been seen no longer frees its unserved sites. `move` and `remove --force` do.

**Options that lost.**

- To leave `since == 0` out of `is_offered`, as the tester proposed. At `pool add`, the follower gives the node the new map before it ends the order to leave. In between, the node would again pass for one that drains. The unit test holds that moment.
- To let `adopt` pass while the holder runs. The holder's next turn ends each adoption, and the servers and the site would go on following its term.

**Elsewhere.** The other users of `is_offered` concern sites that have a holder, or only the pace of knocks. `Warrants`, `Drain` and `SiteLink` already ask for `since > 0` before they take a site for removed.
