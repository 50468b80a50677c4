# T1202: sites stay in the small part of a pool that has split

**Status:** open: sites now leave the small part, but a few wide blocks are refused as the cut takes a dealer away

**Found by** a model that read [the journal](../sick-servers.md#a-split). All figures are simulated.

**How it shows.** The other servers do not hear two of 14. In the marked case 0.3 to 0.9% of PRBs are refused for the link, and none without the cut. An earlier scenario refused 2.3%.

**Cause.** A site that one of the two owned lost its standby, and took the only server that could reach its owner. Those two have only their own sites' share of the link, which is less than one wide block.

**Fix.** A site whose pair is split counts its probes' answers. If over twice as many servers are cut off from its owner as are with it, the standby becomes the owner. With equal halves nobody moves.

**What is left.** On five seeds, 0.11% of PRBs are refused on average, where it was 0.66%. In the two that were traced, all of it is in the two slots after the cut, whose spare bytes probably went to a dealer among the two. A site whose own first two servers are both in the small part sees no split, and stays.

**Test.** `cases.sim-server-sites-leave-the-small-part`. `sim-server-two-are-cut-off-one-way` is still marked.

**Cost.** Servers that have never met first say that they are cut off. So in a large pool, a site whose pair alone is split may keep its standby in place of its owner.
