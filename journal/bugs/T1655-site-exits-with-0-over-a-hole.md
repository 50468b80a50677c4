# T1655: a site exits with 0 though an acknowledged block waits behind an open one

**Status:** mended

**Found by** a model, by reading.

**How it showed.** A site among played peers was told to stop with an ACK above a user's mark. `unsafe_users` was 0, and the exit status rests on it. It was not shown on real processes.

**Cause.** That gauge counted only blocks below a mark, and so neither those above it nor strays.

**Fix.** While a site drains or stops, the gauge is at least 1 until `Custody::has_handed_over`.

**Test.** `ru.Serving.AStopWithAnAckBehindAnOpenBlockShowsThatItIsUnsafe` failed without the fix.

**Cost.** A site that is stopped while such a block waits for a faded user now exits with 1.
