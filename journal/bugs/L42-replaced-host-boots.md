# L42: a replaced host that boots again takes the place back

**Status:** open

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** About 470 blocks went to the old application, and were a gap for the replacement's. The replacement stopped with exit 4.

**Cause.** A new start at the node's address is, to the pool, one more replacement.

**Fix.** None. The manual says to keep the old host from starting its node.

**Test.** `faults.replaced_host_boots_and_starts_its_node`, marked as open.

**Cost.** None.

**Tried.** On paper: refusing an upper node whose cursors are older than the servers' confirmations. That is also what an application that was restored from a backup looks like, and it must be served.
