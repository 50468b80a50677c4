# H560: a site that hears nothing holds up its servers' drains

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** The drain never ended, even after the site was removed, and nothing named it.

**Cause.** Each plan set the drain back, without bound.

**Fix.** A site's plans say whether it hears its servers. Once they have said for 100 ms that it hears neither, a draining server counts it as down, and logs that. This is the site's own word, and such a site takes no ACK. For any other site that stays, the server's log, its `/readyz` and `drain --wait` name the site. Once the operator has removed that site, a draining server takes no more of its plans, and the drain ends.

The first fix dropped such a site after 500 ms, with no word from the operator. That also dropped healthy sites that had nowhere to go ([H2901](H2901-rolling-restart-unknown-to-the-upper-node.md)). The second waited for the operator in every case, so the script that had first shown this bug showed it again. Servers outside the site's pair get no plans, and still wait for its roll and name it.

**Test.** `faults.server_drains_though_its_site_hears_nothing`, and `server.SmallPool.ASiteThatWillNotMoveIsNamedAndHoldsUpADrainUntilItIsRemoved`.
