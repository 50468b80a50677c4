# W8602: blocks that were salvaged into a drained server are named as lost

**Status:** mended

**Found by** a model that read the operator's tools of 0.8.0. Another model reproduced it.

**How it showed.** A site and both holders of its blocks lost power. One holder's spool was salvaged into a drained server, and both holders were removed with `--force` before that server answered. The upper node paged 63 blocks as lost, and ended their users. All 63 came later, out of order. With a spool of 69 blocks and a start just before the removal, nothing was named.

**Cause.** An upper node waits for no drained server, since that may be off for good. A server reads its spool before it answers anybody, so a large spool opens the same window when the manual's order is kept.

**Fix.** `ranpool salvage` reads the pool map, and refuses a server that is drained or out. Upper nodes do wait for one that is in service. If the map cannot be read, it says so and copies all the same, since the disk may be readable only now.

**Test.** `faults.salvage_refuses_a_drained_server_and_the_pool_waits_for_it_once_it_is_added`.

**Cost.** One read of the map, and one `pool add` for an operator who drained the server to stop it.

**An option that lost.** To have the census wait for a drained server that answers with `unread`. That flag is for a spool that cannot be read. A server that is still reading is silent, and looks like one that is off.

**Spares.** A model that tested the fix found that a spare passed for a server in service while the map had never been written. The guard now leaves spares out, as every other reader of the map does. `faults.salvage_refuses_a_spare_that_has_not_joined` shows that.
