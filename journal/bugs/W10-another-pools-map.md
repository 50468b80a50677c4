# W10: a pool obeys another pool's map

**Status:** mended

**Found by** a model, on real processes (`another_pools_map`).

**How it showed.** A command for one pool removed another's site.

**Cause.** The map did not say whose it was.

**Fix.** It has the pool's `epoch_ns`. Nodes and commands refuse another's. A map of an earlier release gets it at its next change.

**Test.** `faults.another_pool_has_the_same_key_in_etcd`.

**Cost.** A pool that is configured anew needs its old key deleted.
