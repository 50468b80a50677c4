# T1152: a block just under its link's bound was granted, though it could not be on time

**Status:** mended

**Found by** a model that read the fix of [T176](T176-block-too-large-for-its-links.md).

**How it showed.** Only by reading. Behind a site's link of 1 Gbit/s, a block whose samples take 1,760 us passed the bound with 125 us left for 400 us of decoding on two cores.

**Cause.** The bound counted only the crossing.

**Fix.** It also counts the least time in which the host could decode the block. A block that crosses within a slot is never refused by it.

**Test.** `server.OneHost.SoIsOneThatWouldCrossTooLateToBeDecoded`.

**Cost.** None for a MAC that keeps to `most_block_prbs`.
