# H105: a user passes only one gap of given-up blocks for each sync

**Status:** mended

**Found by** a model that [recorded real processes](../record-check.md), with time stretched 20 times. 0.6.0 shows it on the same seed.

**How it showed.** A MAC gave each block up at its first failure, which was one block in eleven, and the application synced within 30 ms. A user's window of 64 filled, and then drained by one gap every 30 ms. A site with two users went 0.2 s without an ACK, with no fault.

**Cause.** `GivenUp` named only the gap at the mark, and the mark passes a gap only once it is synced. So the upper node heard of the next gap one sync later.

**Fix.** `GivenUp` also has two bitmaps for the blocks after that gap, up to the first open one. The upper node goes through them only as far as its cursor follows, since a gap that it had not named yet would count as lost if the site rebooted. One `Safe` then passes them all.

**Test.** `upper.Endpoint.AllTheGapsOfAWindowAreNamedBeforeTheFirstIsSafe` and `ru.Serving.OneSafePassesAllTheGapsBelowTheFirstOpenBlock`.

**Cost.** 16 bytes in each `GivenUp`. Blocks that an earlier run sent, or that only the site has, still wait for the mark.
