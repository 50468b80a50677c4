# H42: a site stays with two servers that the upper node cannot hear

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** What a site's two servers sent to the upper node was lost, but they heard it. The site went on getting ACKs, and about 1,300 acknowledged blocks were undelivered while the cut lasted, beside two healthy servers. With both directions cut, the site moves. None is lost for good.

**Cause.** `Releaser::misses_upper_of` counted any datagram from the upper node, and its submissions keep coming.

**Fix.** An upper node that sends to a shard which it has not heard for 10 ms says so. The server then asks, as it does of a silent one, and misses it if no answer comes within 5 ms. The site leaves it as in [H6](H6-server-cut-from-upper.md). Blocks that only the two hold come from the site's third copy.

**Test.** `faults.upper_does_not_hear_a_sites_two_servers`.

**Cost.** Three small messages every 10 ms between an upper node and a shard that has no block for it.

**Tried.** Counting confirmations as answers would not do, since they also go to a holder's partner. Having every shard ask every 4 ms worked, but added datagrams under load too.
