# H560: a site that hears nothing holds up its servers' drains

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** The drain never ended, even after the site was removed, and nothing named it.

**Cause.** Each plan set the drain back, without bound.

**Fix.** The server's log, its `/readyz` and `drain --wait` name the site. Once the operator has removed that site, a draining server takes no more of its plans, and the drain ends.

The first fix dropped such a site after 500 ms, with no word from the operator. That also dropped healthy sites that had nowhere to go ([H2901](H2901-rolling-restart-unknown-to-the-upper-node.md)).

**Test.** `server.SmallPool.ASiteThatWillNotMoveIsNamedAndHoldsUpADrainUntilItIsRemoved`.
