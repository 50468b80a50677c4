# H7202: a site that stalls as a drain begins passes for one that has moved

**Status:** open

**Found by** a model, while it mended [H2901](H2901-rolling-restart-unknown-to-the-upper-node.md).

**How it shows.** A server is drained, and one of its sites stalls in the first moments. The server takes the silence for a move, and stops waiting for that site. If the site has no other pair that it may use, its uplink then stops as in H2901. Nothing is lost.

**Cause.** A site sends no word when it leaves a server, so a move shows only as silence. A site that has stayed after it was asked to go must be silent for about as long. In the first moments it has not stayed yet.

**A fix** would have the site say that it has moved. That was not tried.

**Test.** `custody.ConfirmedRolls.NorIsOneThatStallsAsTheDrainBegins` is marked.
