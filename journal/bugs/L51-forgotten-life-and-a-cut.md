# L51: a site that has forgotten its lives gets no ACK while it is cut from the server that remembers

**Status:** mended

**Found by** a model that retested L49's fix on real processes, with time stretched 10 times. That fix brought it in.

**How it showed.** With two servers, quick restarts took a site's life ahead of the clock's. One server and the upper node restarted, and the site started with an empty disk, cut from the other server. It got no service, in 3 plays of 3. No loss was seen.

**Cause.** By reading: the other server knows a later life, and answers each copy with an `OutlivedReceipt`. Only a peer that hears the site raises its life.

**Fix.** Servers and upper nodes keep each peer's latest life on disk. An `OutlivedReceipt` also carries the start that its sender knows, so the other server tells the site.
That raises no site that was really replaced, since its [lineage](../lineages.md) is the lower.

**Test.** `faults.wiped_site_is_cut_from_the_server_that_remembers`.

**Cost.** One small file is synced at each server and upper node when a peer starts.
