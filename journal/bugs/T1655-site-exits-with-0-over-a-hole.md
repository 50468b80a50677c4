# T1655: a site exits with 0 though an acknowledged block waits behind an open one

**Status:** mended

**Found by** a model, by reading.

**How it showed.** A site among played peers was told to stop with an ACK above a user's mark. `unsafe_users` was 0, and the exit status rests on it. It was not shown on real processes.

**Cause.** That gauge counted only blocks below a mark, and so neither those above it nor strays.

**Fix.** While a site leaves or does not serve, the gauge is at least 1 until `Custody::has_handed_over`.

**Built and undone before.** The same rule was once taken out, since a site in a live test's plain stop exited with 1 in two runs of four. An open block that cannot end was blamed. When it recurred, the site had stopped within 2 ms of air time, just as its first map came. That is most likely [W2002](W2002-a-map-calls-off-a-sites-stop.md).

**Test.** `ru.Serving.AStopWithAnAckBehindAnOpenBlockShowsThatItIsUnsafe`.

**Cost.** A site that cannot finish such an open block within the 250 ms of its stop exits with 1. The block then waits for its next start.
