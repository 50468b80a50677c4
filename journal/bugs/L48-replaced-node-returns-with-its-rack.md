# L48: a replaced node that returns with its rack takes the place back

**Status:** mended

**Found by** a model that retested L41's fix on real processes, with time stretched 10 times. That fix brought it in.

**How it showed.** An upper node's rack was cut off with a site in it, and the node was replaced. When the rack returned, the old node ran on and took over 1,000 blocks in 0.3 s. In other plays 21 and 207 acknowledged blocks were gaps for the replacement's application, and the replacement stopped. A server and its replacement each raised their lives 100 times in 0.3 s. With a site, 27 acknowledged blocks were lost in silence. Before that fix the old upper node and the old server stop.

**Cause.** `Incarnations::on_superseded` stops a node only if it has heard nobody for 10 ms since the other start was first heard. One that kept hearing a neighbour takes the next life instead.

**Fix.** That condition is deleted. It was to keep a start that never had the address from stopping anybody. After a reboot such a start has no time, and the test of its last datagram's time rules it out.

**Test.** `faults.replaced_upper_node_returns_with_its_rack` and `faults.replaced_server_returns_with_its_rack`. `incarnations.EveryKind/Replaced.ANodeThatKeepsItsAddressOutlivesAStartBesideIt` now gives that start the unset clock that a rebooted one has. A model that checked it found it less strict: the case that it dropped is H44, with a marked test.

**Cost.** [H44](H44-start-beside-a-node.md) is back: a second start whose host kept the time stops the first. That is an outage, and this was a loss.
