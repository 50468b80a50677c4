# W8702: servers that serve are not ready, because of a site that is off

**Status:** mended

**Found by** a model that tested the fix of [W8303](W8303-ready-but-refusing.md) on real processes. No release has the bug.

**How it showed.** A site and its upper node were off, and etcd was away. Servers of two shards served the other site, and all answered `/readyz` with 503.

**Cause.** A site that does not ask counts only if the server has no lease at all. Each shard judged that by its own sites.

**Fix.** The shards share a count of those that have a lease.

**Test.** `faults.server_is_ready_though_all_sites_of_one_shard_are_off` fails without the fix.

**Cost.** Each shard reads one shared number every 10 ms.

**Options.** Counting only sites that ask would call a starting server ready before the first site has asked. That was not built.
