# S567: one site can hide a queue on the link from its owner

**Status:** open for a pool of two sites, and otherwise mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** In a unit test, two of a server's three sites reported a queue of 1 ms, and it refused nothing. It matters only while the link is slower than stated. A server's only site can also invent a queue, which lowers the share of that server.

**Cause.** `LinkGovernor` goes by the quickest round trip of each slot, and sites report half of each.

**Fix.** A server's sites form three groups. One whose trips were over 125 us quicker than both others' in three of the last seven slots is left out. So one of three or more sites can hide a longer queue only for three slots at a time. Two sites that differ look the same to their owner whether one lies or the other is stalled. So the dealing tree also gathers the lowest and the highest site that report a queue. While those differ, a server with two sites leaves out the quicker in the same way.

A server's only site can hide or invent a queue only in its own grants. In a pool of just two sites there is no third witness: the servers get the same datagrams whether one lies or the other's own path is slow.

**Test.** `server.LinkQueue.IsNotHiddenByOneSiteThatDeniesIt` and `IsNotHiddenByOneOfAServersTwoSites`. `IsNotHiddenByOneOfAPoolsTwoSites` is marked. In it, two sites overfill one link, and the honest one has 70 of 100 attempts missed or unanswered beside a liar, and none beside another honest site (simulated).

**Cost.** Four bytes in each report and deal.

**Tried.** The median of the three groups in every slot. Behind a queue plans come in bunches, so many slots had no median, and `sim-server-link-falls-on-time` had 92 late slots where 90 are allowed. With each group's last trip carried on, that passed, and one seed of `sim.LinkFall` still had three further late slots.

**A second model's verdict: the proof for two sites holds only for a server that just listens.** A queue on the shared link shrinks when the quick site is granted less, and a slow path of the other site does not. Such a probe was not tried. The marked test's queue follows the grants, so such a probe could pass it.
