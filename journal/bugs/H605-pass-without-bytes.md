# H605: a HARQ process whose passed block never comes is answered `kMissed` for good

**Status:** mended

**Found by** a model that read the client of 0.7.0.

**How it showed.** Only on the staged pool, with the delivery left out. No run of real processes showed it.

**Cause.** Once a block has passed, its retransmissions only wait for its bytes. Those never come if the upper node names a gap, or hands the block over in doubt or as recovered. The last two mostly follow a user that it has ended, which frees the process too.

**Fix.** If one retransmission has waited in vain, the next is decoded as a new block. The DU had been told of no pass.

**Test.** `du.Harq.APassWhoseBytesNeverComeIsDecodedAgain`.

**Cost.** An upper node that stalls for two rounds of HARQ costs such a block its soft state.

**Tried.** Answering with late blocks was not built. It misses the gaps, and a late block may be another user's.
