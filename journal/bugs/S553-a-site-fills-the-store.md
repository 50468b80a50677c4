# S553: a site fills the map's store through its upper node

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** A removed site named new runs and folders until etcd was full. In 0.7.0, 400 invented rivals also cost 400 turns.

**Cause.** Each folder was retired in the map, and each run or rival took a turn, at any rate.

**Fix.** A removed site's folder is not noted. Runs and folders share a `WriteRation` for each site, and rivals have another: 32 at once, then one in 5 s. The map keeps 16 retired folders for a node, and a process 64.

**A relapse.** Giving up a removed site's run came to take a turn of its own, outside the ration. The test saw 40 writes where 37 are allowed, in 5 of 5 runs. That turn now draws on the same ration, so it too may wait after 32 quick starts.

**Test.** `faults.removed_sites_runs_fill_no_store` and `faults.rivals_that_a_site_invents_fill_no_store`.

**Cost.** After 32 quick starts, a site waits up to 5 s for its upper node. etcd still needs its history compacted.
