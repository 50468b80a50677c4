# V652: a pool that was stopped on a failing disk exited with 0, with blocks only in memory

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** 121 to 123 acknowledged blocks were unsynced. The operator saw status 0 and powered off, and they were gone.

**Cause.** The upper node's status looked only at its pages.

**Fix.** The status is also 1 if no site serves any more, and the node has blocks that its application has not synced. Its log says to keep the sites' hosts on. A node that is stopped while its sites serve exits as before, since it always has some.

**Test.** `faults.pool_is_stopped_while_its_disk_takes_no_write`.

**Cost.** The node cannot see the spools, so the status is 1 even if they have those blocks.
