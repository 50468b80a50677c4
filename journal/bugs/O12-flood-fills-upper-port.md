# O12: a flood of downlink fills the upper node's own port

**Status:** mended

**Found by** a model that tested the library before this release, on ports shaped with `tc`.

**How it showed.** Beside three full sites, a light one aired 0 of 285 slots.

**Cause.** `upper/submission_limit.h` allowed a fifth of each server's port, and never looked at the upper node's own.

**Fix.** An upper node also keeps both copies within three fifths of its own port. A carrier within its equal part of that is never held back by it.

**Test.** `upper.SubmissionsOfManyServers.FitTheUpperNodesOwnPortAndLeaveRoomForALightSite`.

**Cost.** An upper node hands in at most 30% of `pool.port_gbps` as downlink.

**Tried.** A smaller part for each site. Several heavy sites then still ran into debt in one slot, and the light one aired 209 of 285. It would also have cut a single site's surge.
