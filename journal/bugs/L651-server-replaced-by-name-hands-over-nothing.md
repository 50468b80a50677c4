# L651: a server whose name had been pointed elsewhere never handed over its blocks

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** The old host could not bind, and exited with 3 every 2 s. Its spool had the last copies of 64 to 79 blocks. One that still ran heard nobody, and left with them.

**Cause.** A node listened only where its name resolved, and its peers sent only there.

**Fix.** A server that the map has retired listens on its host's own address. While it has blocks, it asks the servers and upper nodes to answer there: see [the decision](../detours.md). A retired site exits with 4. Any other node whose name is elsewhere says so, and exits with 3, since the name may be about to follow it.

**Test.** `faults.server_whose_name_has_moved_boots_with_the_last_copies`, `faults.server_whose_name_has_moved_is_reconnected_with_the_last_copies` and `faults.site_whose_name_has_moved_boots`.

**Cost.** The replacement hears no server or upper node during the hand-over, and for 0.5 s more.
