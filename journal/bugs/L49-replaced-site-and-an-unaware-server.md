# L49: a replaced site gets ACKs through a server that has not heard its replacement

**Status:** open

**Found by** a model that retested L2's and L41's fixes on real processes, with time stretched 10 times. It is older than L41's fix.

**How it showed.** A site was cut off together with one server, and was replaced. The rack returned, and what the replacement sent to that server was lost. The old site got ACKs for as long as that lasted: 198, 201 and 726 blocks were lost in silence. With no lasting cut, 20 were lost in one play, before the old site was told.

**Cause.** By reading: the old site never stopped hearing that server, so it does not join again. The server knows only the old life, and decodes for it. A copy does not say which start of the site it is for, so a server that knows the replacement holds it, and the ACK follows. The upper node has ended those users.

**Fix.** None yet, for want of time. To try: a `Copy` names the site's life, and a holder that knows a later one gives no receipt in time for an ACK. Until then, stop the old site before its rack is connected again.

**Test.** `faults.replaced_site_is_served_by_a_server_that_never_heard_the_other`, marked as open.

**Cost.** None.
