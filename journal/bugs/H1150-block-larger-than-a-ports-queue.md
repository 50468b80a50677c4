# H1150: a block that is larger than a port's whole queue never passes it

**Status:** open

**Found by** a model that read the fix of [H27](H27-repeats-jam-the-port.md).

**How it showed.** On a played network that drops every long datagram to the upper node, an acknowledged block of several packets is not delivered. Its holders keep it. It was not shown on a real switch.

**Cause.** A relayed block is one datagram, whose pieces leave in one burst. One lost piece loses it, and each repeat is the same burst.

**Fix.** None was tried. The pieces of a repeat would have to be paced, and kept by the upper node until all have come. A queue of 300 kB holds the largest block.

**Test.** `custody.SentAgain.ABlockOfSeveralPacketsPassesThatPortToo` is marked.
