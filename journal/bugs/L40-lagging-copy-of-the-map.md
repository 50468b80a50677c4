# L40: an upper node that reads a lagging copy of the map can give up blocks that servers hold

**Status:** open

**Found by** a model, in the search ([the audit](../audit-views.md)).

**How it showed.** 29 of 60,000 schedules named blocks as lost that two running servers held.

**Cause.** Two servers are removed by force, added again and started with an older map, beyond a split, at a site that missed the removal. The upper node's read of its copy counts as the operator's fresh word that they are dead.

**Fix.** None. A command now refuses a folder that is not shared (L4), and reads of etcd never lag, so it takes a copy that the operator makes. The search's operator still hands such a server the newer map.

**Test.** `faults.servers_return_with_no_map_to_a_site_that_missed_their_removal`, marked as open. It lost 57 blocks in gaps.

**Cost.** None.

**Tried.** On paper: telling a copy from the store by its folder's inode. It does not help once a command has been run on the copy.
