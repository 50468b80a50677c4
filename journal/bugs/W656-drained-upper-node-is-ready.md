# W656: a drained or removed upper node answered `/readyz` with ok

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** It had no `out_of_service` gauge either.

**Cause.** Only servers and sites set the two gauges that the health check reads.

**Fix.** An upper node sets them too.

**Test.** `faults.drained_upper_node_is_not_ready`.
