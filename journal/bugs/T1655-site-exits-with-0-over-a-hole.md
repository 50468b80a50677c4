# T1655: a site exits with 0 though an acknowledged block waits behind an open one

**Status:** open

**Found by** a model, by reading.

**How it showed.** A site among played peers was told to stop with an ACK above a user's mark. `unsafe_users` was 0, and the exit status rests on it. It was not shown on real processes.

**Cause.** That gauge counted only blocks below a mark, and so neither those above it nor strays.

**Fix.** None.

**Built and undone.** While a site stopped, the gauge was at least 1 until `Custody::has_handed_over`. A site in a live test's plain stop under load then exited with 1 in two runs of four, probably since an open block cannot end once its site stops. The site must first give such blocks up, and wait for those behind them.

**Test.** `ru.Serving.AStopWithAnAckBehindAnOpenBlockShowsThatItIsUnsafe` is marked.
