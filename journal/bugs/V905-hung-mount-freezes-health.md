# V905: a hung mount leaves a node ready, and its gauges green

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** A site was cut off for 30 s and its mount hung. `/readyz` said `ok`, and `hears_nobody` and `map_unreachable` were 0.

**Cause.** One thread refreshed the health checks, saved the facts and looked up names. The follower set its gauge only when a look ended.

**Fix.** The checks have a thread that touches no file. It also sets `map_unreachable` once no look has ended for 5 s.

**Test.** `faults.node_whose_mount_hangs_still_tells_of_its_faults`.

**Cost.** One sleeping thread a process.
