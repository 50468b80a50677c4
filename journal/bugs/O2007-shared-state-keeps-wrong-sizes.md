# O2007: a site that shares its state cannot start once wrong sizes are put right

**Status:** mended

**Found by** a model that tested O2600's fix on the real programs.

**How it showed.** A host with a site and its upper node booted with a wrong `carriers_per_site`. The file was put right, and each node was restarted. The site exited with 2 at every start, though it had had no ACK since the boot. Nothing was lost.

**Cause.** `may_be_replaced` judges the whole of `node-state`, which the other node has open.

**Fix.** The site's own count of ACKs decides, and its part alone is laid out anew. The site has its address by then, so its last life is not running.

**Test.** `faults.site_beside_its_upper_node_serves_once_wrong_sizes_are_put_right` was marked.
