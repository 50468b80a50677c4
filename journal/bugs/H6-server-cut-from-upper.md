# H6: a server that does not hear the upper node starves its sites

**Status:** mended

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** Once its held memory was full, its site got no ACK while the others got 1,600 each. Killing the same server costs nothing.

**Cause.** Confirmations come only from the upper node, so the server frees nothing and `Store::has_room` refuses all. Its echo still says that it is fit, so `ru/pair_chooser.cpp` keeps it.

**Fix.** A server's echo says whether it has heard the site's upper node within 10 ms, and it asks one that is silent. A site leaves a server that has missed it for 12 ms more while another has not. So an upper node that is away for all moves nobody.

**Test.** `cases.sim-server-cut-from-upper`, `ru.PairChoice.APairThatAloneMissesTheUpperNodeIsLeft` and `AnUpperNodeThatIsAwayForAllChangesNothing`.

**Cost.** While an upper node is away, its sites probe other servers in one slot of 16. With only two failure domains, a cut server is as bad as a dead one once its memory is full.
