# W201: with shared storage, a site's crash paged for restarts long past

**Status:** mended, and never released

**Found by** a model that drew faults at random on real processes. Two of three plays ended with the page that a loss cannot be ruled out, and had lost nothing.

**How it showed.** Once two servers had restarted during a site's run, however long ago, the site's crash paged until the operator accepted it.

**Cause.** The site echoed a roll under the upper node's boot. The node looked for its boot mixed with its term, which is the same only where no storage is shared. So no echo counted, and the ledger kept the servers' first boots.

**Fix.** The site echoes under the mixed name, as it does in its start and its seal.

**Test.** `faults.crashes_in_turn_leave_no_doubt_with_shared_storage`.
