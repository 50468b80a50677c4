# H504: nodes cannot start or follow the map after `apply --stopped`

**Status:** mended

**Found by** a model that followed the manual's steps for a change that takes a stop.

**How it showed.** After a first change that added a server, every node exited with 2. After a second change of the weights, every node refused the map.

**Cause.** A start asked the store only if its copy was for other counts or carriers, and never if it had no copy.

**Fix.** A start asks the store unless its copy is of this very `pool.yaml`. The count of such changes is in the fingerprint, so a node that misses one serves nobody. It saves the change once it reads it, and exits to be started again.

**Test.** `faults.stopped_apply_adds_a_server_as_its_first_change`, `faults.second_stopped_apply_deals_sites_to_other_shards` and `faults.site_that_starts_without_the_store_after_a_stopped_apply_restarts`.

**Cost.** A folder's first start, and one after `pool.yaml` was written, waits 2 s for a silent store. A program on the library waits twice, and a DU four times. After a change of counts or carriers in that file, a start needs the store.
