# L844: a pool that has lost every disk and its store starts as a new one

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, it served again with no alarm, though acknowledged blocks were gone. 0.6.0 raised one.

**Cause.** An empty store is taken for a first start.

**Fix.** None was tried, for lack of time. A first start could need the operator's word, which only the store keeps. A wiped pool would then refuse to serve.

**Test.** `faults.all_disks_are_lost_together_with_the_store`, which is marked.
