# H37: a spare that is added at a second address of a server's host keeps that server from restarting

**Status:** mended

**Found by** a model that retested the fixes of spools, state files and growth on the real programs.

**How it showed.** The healthy server exited 2 at each start, even after the spare was removed or moved.

**Cause.** The check for two addresses on one host counted every address in `joined.json`, which a node that cannot start never renews.

**Fix.** Only a spare refuses because of a spare, and only if the store does not say that the other is out or has moved. A spare still refuses beside a configured server.

**Test.** `faults.spare_is_added_at_a_second_address_of_a_host`.

**Cost.** It caused [H43](H43-server-moves-to-a-spares-host.md), which is mended.
