# C8002: the drill destroyed a block's last copies, and called that a loss

**Status:** mended

**Found by** CI, on a host that stalled. A model traced it.

**How it showed.** `audit.drill` found `lost_with_every_copy` for two blocks. Two servers had held each before its ACK, and the pool named the loss.

**Cause.** No promise broke. The drill had put their site back to a snapshot while the upper node was away, which took the third copies. Its next episode emptied every server's disk, about 75 ms after the upper node's start, whether or not the pool had recovered.

On a quiet host the site's old users end after 10 to 15 ms. Under stalls, the upper node had not yet recorded that all servers restarted in the episode before, so it paged, and those users ended only after 220 to 310 ms. By reading, it waits up to 500 ms for blocks that the site still names. A block behind one that was never acknowledged comes only then.

With 65% of each CPU taken, the same loss showed in one of six drills. With the fix, two of five such drills delivered blocks behind a gap after 228 and 295 ms.

**Fix.** An episode ends only when every site is served and no orphan is left. The drill fails if that takes a minute. Its traffic also ended at a set time, which left late episodes without any. It now ends when the drill stops the sites, which must exit with 0.

**Test.** `audit.drill`, with the same seed, blows and rules. On a quiet host the blows come at the same times as before.

**Cost.** None.

**Wrong guesses.** A review blamed only the traffic's set end. And `duration_s: forever` does not do here, since such a pool records no digest of its downlink.
