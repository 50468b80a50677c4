# H8305: a spool is full before it compacts

**Status:** mended

**Found by** two models that tested 0.8.0, one live and one in simulation.

**How it showed.** With `ack_after: disk` and the least `spool.mb`, one upper node was away and a server died. The other upper node's site then got no ACK, with 2.4 to 2.8 MB held in spools of 4 MB. With a spool of 0.25 MB, 67 users stayed stuck after the upper node had come back.

**Cause.** The spool counted as full at 84%, and was compacted only above 1.5 times the held bytes plus an eighth. Those bytes were the blocks' memory, which for small blocks is several times their records.

**Fix.** The spool counts the records of its unconfirmed blocks exactly. It also compacts once it is halfway from those to being full. That stops after one round in which they have not changed, since the padding that is left would be moved for ever.

That mended the first case, and not the second. The guess had been that padding filled that spool. But one burst in flight had left 280 kB on each server, with a `pool.held_mb` of 0.1, so the spool was truly full, and refused the blocks that the held ones waited for. The survivors of a rack can come to that too. So where ACKs wait, the spool now takes whatever the held memory's quota has let in.

**Tests.** `spool.Spool.CompactsBeforeItIsFull`, `spool.Spool.RestsOnceMovingGainsNothing` and `cases.sim-limit-small-spool`.

**Cost.** A spool that is over half full of unconfirmed blocks writes them again more often. With `ack_after: disk`, one that they nearly fill outgrows `spool.mb`, up to about 1.5 times their bytes, where the uplink used to stop.

**What lost.** Demanding a larger `spool.mb` would refuse pools that follow the manual of 0.8.0. A least size does not scale: with compaction alone, 0.5 MB served three carriers and left over 90 users stuck with six, in 6 of 6 simulated runs.
