# S563: forged pieces and bundles crowd out good datagrams

**Status:** mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** 128 small pieces, at any time during a long datagram, destroyed it. One packet could count as 126 datagrams, of 4,096 in a burst.

**Cause.** The joiner gave up the datagram that had begun first. Bundles were opened on any network.

**Fix.** It gives up the one that has waited longest for a piece. Bundles are opened only on loopback. [The rest](../one-gate.md#what-only-the-network-can-bound) takes a flood.

**Test.** `live.Joiner.ForgedPiecesBetweenADatagramsOwnDoNotDisplaceIt` and `faults.bundle_from_the_network_counts_as_one_datagram`.
