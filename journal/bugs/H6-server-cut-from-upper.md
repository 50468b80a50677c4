# H6: a server that does not hear the upper node starves its sites

**Status:** open

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** Once its held memory was full, its site got no ACK while the others got 1,600 each. Killing the same server costs nothing.

**Cause.** Confirmations come only from the upper node, so the server frees nothing and `Store::has_room` refuses all. Its echo still says that it is fit, so `ru/pair_chooser.cpp` keeps it.

**Fix.** None yet. Suggested: let the echo say so, and have the site leave it; or relay confirmations through the partner.

**Test.** `cases.sim-server-cut-from-upper`.
