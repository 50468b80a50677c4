# T8503: a run of short calls of the application blanks the other sites' downlink

**Status:** mended

**Found by** CI, where `faults.uplink_surge_leaves_another_sites_downlink_on_the_air` failed on a busy host, and apart from that by a model that played a backlog at 200 us a block.

**How it showed.** After an upper node's outage of 2 s, 83 to 86% of another site's downlink was blank while the backlog drained.

**Cause.** Only calls of 375 us or more were paced. Shorter ones were left to the sites' limit, which does not bind a backlog that comes from the servers.

**Fix.** A run of calls of over 31 us [breaks off for each slot's downlink](../slow-application.md#runs-of-shorter-calls). That page has the cost.

**Test.** `upper.RunOfCalls.*`. The script that found it then had 0% blank, in one play.

**What is left.** An orphan's blocks are still not paced, which is T8504.
