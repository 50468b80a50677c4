# S567: one site can hide a queue on the link from its owner

**Status:** mended, under the assumption that the network limits each site's port

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** In a unit test, two of a server's three sites reported a queue of 1 ms, and it refused nothing. It matters only while the link is slower than stated. A server's only site can also invent a queue, which lowers the share of that server.

**Cause.** `LinkGovernor` goes by the quickest round trip of each slot, and sites report half of each.

**Fix.** A server's sites form three groups. One whose trips were over 125 us quicker than both others' in three of the last seven slots is left out. So one of three or more sites can hide a longer queue only for three slots at a time. Two sites that differ look the same to their owner whether one lies or the other is stalled. So the dealing tree also gathers the lowest and the highest site that report a queue. While those differ, a server with two sites leaves out the quicker in the same way.

A server's only site can hide or invent a queue only in its own grants. In a pool of just two sites there is no third witness: the servers get the same datagrams whether one lies or the other's own path is slow.

**Why no program can do better.** Take a history in which the pool admits an honest site's block. Take another that is the same until that grant, in which the faulty site then fills the link with raw packets. Every node has received the same when the grant leaves, and in the second the block is missed. That site ignores grants, so no vote or probe reaches it. Only the switch can stop it. [The full argument](../what-no-pool-can-tell.md#a-faulty-site-on-a-shared-link) says why refusing does not help. Once the ports together fit the link, there is no queue to hide.

**The vote stays.** It gives no guarantee, so deleting it was tried. `IsNotHiddenByOneSiteThatDeniesIt` and `IsNotHiddenByOneOfAServersTwoSites` then failed: the server refused nothing behind a queue of 1 ms. Most pools have a link that is narrower than their ports together. There the vote is all that keeps one site's wrong reports from making its neighbours late. The simulated cases were not played without it.

**Test.** `server.LinkQueue.IsNotHiddenByOneSiteThatDeniesIt` and `IsNotHiddenByOneOfAServersTwoSites`. `IsNotMadeByOneOfAPoolsTwoSitesWhosePortsAreLimited` has replaced a marked test, in which the honest one of two sites had 70 of 100 attempts missed beside a liar, on a link with no limits. Now the other site lies, and each port has half of the link, so none of that site's packets enter the honest one's queue. No flood is played. The honest site then has 196 attempts passed, 204 refused and none missed (simulated).

A first form of that test kept the blocks of 100 PRBs, and 49 were missed. Such a block is too wide for half of the link, and a `fapi::Site` gets an error for it. So the same PRBs now go in four blocks.

**Cost.** Four bytes in each report and deal.

**Tried.** The median of the three groups in every slot. Behind a queue plans come in bunches, so many slots had no median, and `sim-server-link-falls-on-time` had 92 late slots where 90 are allowed. With each group's last trip carried on, that passed, and one seed of `sim.LinkFall` still had three further late slots.

**A second model's verdict: the proof for two sites holds only for a server that just listens.** A queue on the shared link shrinks when the quick site is granted less, and a slow path of the other site does not. Such a probe was not tried. The marked test's queue follows the grants, so such a probe could pass it. That verdict stands. Such a probe would stop this one lie, and leave the flood.
