# W39: a spare site's first start after a stop of the pool gives false gaps

**Status:** mended

**Found by** a model that followed the manual on real processes, with no fault.

**How it showed.** The pool had once been stopped and started. A spare site was added while one server was drained and stopped. Each of its places got a gap, and the upper node raised the alarm for a loss, in 3 plays of 3. With every server up there were the gaps alone.

**Cause.** Only the upper node's first life took any site for new.

**Fix.** So does a life that has read from the store itself that the site has never been added, if neither the application nor a server knows of a block of it.
A record alone is not enough, since it may be from a backup. So if the upper node restarts between the `add` and the site's first start, or reads only a copy of the map, the gaps still come ([W28](W28-new-pool-with-late-servers.md)).

**Test.** `faults.spare_site_first_starts_after_a_stop_of_the_pool_beside_a_stopped_server`.

**Cost.** If the application and the store are both restored from before a site was added, the site has rebooted and every server that answers has lost its disk, the site passes for new, as in a new pool.
