# H18: a site that is killed while it stops serves nobody

**Status:** mended

**Found by** a model, on real processes (`stop_order_stays`).

**How it showed.** No ACK after the restart, while the map was away.

**Cause.** The order to stop was kept in the state file like the map's.

**Fix.** It is marked, and each start takes it back.

**Test.** `faults.site_is_killed_while_it_stops`.

**Cost.** None.
