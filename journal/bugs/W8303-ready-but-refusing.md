# W8303: a node that refuses the whole uplink says that it is ready

**Status:** mended

**Found by** a model that followed the manual's procedures on 0.8.0.

**How it showed.** A replaced server that could not reach etcd refused every site, and `/readyz` said `ok`. The operator stopped the next server, and there was no ACK in 20 s.

**Cause.** The causes of `/readyz` were a list of their own. A server tells a site that it is fit only if it has a lease, a second server hears it, and any disk that ACKs wait for is well. The list had none of the three.

**Fix.** A server keeps the gauges `sites_unleased` and `lacks_servers` by the same calls that answer a site, and `/readyz` fails on them and on `disk_sick`. A site sets `lacks_servers` when no server that it could choose has answered for 100 ms. That also mends the rest of V293, a server that nobody hears.

A site without a lease counts only if it has asked this server within a second, or if the server has no lease at all. One that no upper node has ever had does not count. Otherwise a site that is off, or not installed yet, would stop every rolling restart.

**Tests.** `faults.server_whose_folder_is_not_entered_is_not_ready`, `faults.server_that_nobody_hears_is_not_ready` and `faults.site_and_server_are_not_ready_while_no_second_server_runs`.

**Cost.** The last server that runs is not ready, and neither are its sites. Each shard looks at its sites every 10 ms.

**What is left.** By reading, a node is still ready if what it sends is lost only on the way to one kind of node: a server's to the sites, or an upper node's to the servers.
