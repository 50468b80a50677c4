# L67: the loss of a user's first blocks raises no alarm

**Status:** mended

**Found by** a model that checked its own record against the promises, on real processes. It is the rest of [L34](L34-loss-without-alarm.md).

**How it showed.** The upper node lost power before any block of the present users was delivered. About 100 were acknowledged, and then the site lost power and the servers their disks. The application got its gaps, but there was no log line, metric or exit 1, in 6 plays of 6.

**Cause.** Only the life of the upper node that had welcomed a site knew that it may have sent blocks.

**Fix.** The application's record has that. It holds until the site is known to be empty, and counts for users that are set aside too.
A site's first `Welcome` waits until that is synced. It did not at first, so the loss had only its gap if the upper node's host failed within that sync.

**Test.** `faults.first_blocks_of_a_site_are_lost`, `upper_node_loses_power_before_it_has_synced_a_sites_first_welcome`, and `first_blocks_of_new_users_are_lost_and_their_site_is_removed`.

**Cost.** `save_map` is called once more for each site, whose entry has 19 bytes. A site's first start takes one sync longer, and waits while the application cannot sync.
