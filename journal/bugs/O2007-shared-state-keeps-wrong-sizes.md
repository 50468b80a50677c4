# O2007: a site that shares its state cannot start once wrong sizes are put right

**Status:** open

**Found by** a model that tested O2600's fix on the real programs.

**How it showed.** A host with a site and its upper node booted with a wrong `carriers_per_site`. The file was put right, and each node was restarted. The site exited with 2 at every start, though it had had no ACK since the boot. Nothing was lost.

**Cause.** `may_be_replaced` judges the whole of `node-state`, which the other node has open.

**Fix.** None was built. The site's own count of ACKs could decide, and its part alone could be laid out anew.

**Test.** `faults.site_beside_its_upper_node_serves_once_wrong_sizes_are_put_right` is marked.
