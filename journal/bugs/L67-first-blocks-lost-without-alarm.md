# L67: the loss of a user's first blocks raises no alarm

**Status:** mended

**Found by** a model that checked its own record against the promises, on real processes. It is the rest of [L34](L34-loss-without-alarm.md).

**How it showed.** The upper node lost power before any block of the present users was delivered. About 100 were acknowledged, and then the site lost power and the servers their disks. The application got its gaps, but there was no log line, metric or exit 1, in 6 plays of 6.

**Cause.** Only the life of the upper node that had welcomed a site knew that it may have sent blocks.

**Fix.** The application's record has that. It holds until the site is known to be empty, and counts for users that are set aside too.
The first `Welcome` of a new site does not wait for that sync. If the upper node's host fails within it, such a loss still has only its gap.

**Test.** `faults.first_blocks_of_a_site_are_lost`, and `first_blocks_of_new_users_are_lost_and_their_site_is_removed`.

**Cost.** `save_map` is called once more for each site, whose entry has 19 bytes.
