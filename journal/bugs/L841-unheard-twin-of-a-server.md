# L841: a second host of a server can hide a loss

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** Only on paper. Two plays on real processes, with a copy of a server's disk, lost 60 and 52 blocks, and both paged. Why they paged was not traced.

**Cause.** A site takes ACKs from a boot that no ledger has recorded, and the first host then passes for its witness. The third assumption of the guarantees excuses that. It asks more than in 0.7.0, since the later host must now reach the store.

**Fix.** None was tried, for lack of time. A site could refuse such a boot, so that a restarted server waits for the upper node.

**Test.** None that shows it.
