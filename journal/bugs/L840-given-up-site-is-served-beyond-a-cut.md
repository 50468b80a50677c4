# L840: a site that was given up gets ACKs from two servers beyond a cut

**Status:** mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** On real processes, a site and two servers were cut off and removed with `--force`. The site got ACKs after its upper node had begun to end its users. By reading, if the three are destroyed after an `accept`, nothing pages for those blocks. [W415](W415-replaced-nodes-that-cannot-learn-it.md) is the disorder from the same cause.

**Cause.** A warrant never expires. The second assumption of the guarantees excuses that.

**Fix.** [A lease](../leases.md) of 900 ms, which either the site's upper node or the store renews. Orphans' ends wait it out while servers of two domains are silent. An accepted page does so while two domains are silent or replaced. Old hosts that still hear an old upper node are left to W415.

**Test.** `faults.removed_site_runs_on_with_two_removed_servers` and `custody.Leases.*`.
