# H1150: a block that is larger than a port's whole queue never passes it

**Status:** mended

**Found by** a model that read the fix of [H27](H27-repeats-jam-the-port.md).

**How it showed.** On a played network that drops every long datagram to the upper node, an acknowledged block of several packets was not delivered. With real processes and a queue of 6 kB, 21 blocks of 13 kB did not come.

**Cause.** A relayed block was one datagram, whose pieces leave in one burst. One lost piece loses it, and each repeat was the same burst.

**Fix.** A repeat goes in parts of one packet each, at the pace of all repeats. The upper node keeps up to 32 MB of unfinished blocks, so one repeat makes up for what another has lost.

**Tried.** With every repeat starting at the first part, a queue of one packet still passed nothing, since it dropped the same parts each time. Each repeat now begins one part later.

**Test.** `custody.SentAgain.*`, `custody.PartJoiner.*` and `faults.block_larger_than_the_upper_nodes_queue_is_delivered`.

**Cost.** Each part takes as much of a server's allowance as a block does. By that rule, a backlog of large blocks drains at about half the speed with an MTU of 1500. A first relay is unchanged.
