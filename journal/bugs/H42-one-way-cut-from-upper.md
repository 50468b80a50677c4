# H42: a site stays with two servers that the upper node cannot hear

**Status:** open

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** What a site's two servers sent to the upper node was lost, but they heard it. The site went on getting ACKs, and about 1,300 acknowledged blocks were undelivered while the cut lasted, beside two healthy servers. With both directions cut, the site moves. None is lost for good.

**Cause.** `Releaser::misses_upper_of` counts any datagram from the upper node, and its submissions keep coming.

**Fix.** None, for lack of time. A server would have to count only answers to what it has sent.

**Test.** `faults.upper_does_not_hear_a_sites_two_servers`, which is marked as open.
