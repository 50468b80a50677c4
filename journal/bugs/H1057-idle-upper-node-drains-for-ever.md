# H1057: an upper node with no site never ended its drain

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** `drain` was accepted and timed out, the node stayed ready, and the next `apply` dealt it a site.

**Cause.** Only a node with shared storage reported its drain.

**Fix.** One that shares nothing reports it if it has no site. New sites are dealt only to nodes that are in service.

**Test.** `faults.upper_node_that_has_no_site_drains_and_is_dealt_none`.
