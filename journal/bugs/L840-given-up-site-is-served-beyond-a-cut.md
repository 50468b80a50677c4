# L840: a site that was given up gets ACKs from two servers beyond a cut

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, a site and two servers were cut off and removed with `--force`. The site got ACKs after its upper node had begun to end its users. By reading, if the three are destroyed after an `accept`, nothing pages for those blocks. [W415](W415-replaced-nodes-that-cannot-learn-it.md) is the disorder from the same cause.

**Cause.** A warrant never expires. The second assumption of the guarantees excuses that.

**Fix.** None was tried, for lack of time. A lease from the store or the upper node would end it, and would stop a site that has neither.

**Test.** `faults.removed_site_runs_on_with_two_removed_servers`, which is marked.
