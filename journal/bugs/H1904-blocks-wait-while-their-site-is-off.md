# H1904: spooled blocks wait while their site is off

**Status:** open

**Found by** a model that tested the operator's tools on c8eddc58.

**How it showed.** After a blackout with all sites left off, the servers said that they waited for a peer to tell them the time. About 130 spooled blocks were undelivered after 30 s, in three plays of three. In another, they came once the sites had been drained and removed by force.

**Cause.** The time is not the cause. With only the sites switched off, every node had the time, and a restarted upper node still delivered none of 178 blocks in 1.8 s of air time. And in the tester's play, the blocks came after a forced removal, though no site had run to give the time.

A block is delivered only after its ACK, and only its site knows whether that ACK came in time. The site tells its upper node by marks, which the servers do not keep. So blocks that were acknowledged while the upper node was away wait until their site runs again or is removed.

**Fix.** None was tried. To deliver without a mark could hand over a block that got a NACK. Sites could send their marks to the holders too, and the spool could keep them. That changes the protocol and the spool's format, and a site's last blocks would still wait.

**Test.** `faults.spooled_blocks_come_after_a_blackout_while_their_site_stays_off` is marked. It also checks that every block comes once the site runs.
