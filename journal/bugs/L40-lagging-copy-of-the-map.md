# L40: an upper node that reads a lagging copy of the map can give up blocks that servers hold

**Status:** mended

**Found by** a model, in the search ([the audit](../audit-views.md)).

**How it showed.** 29 of 60,000 schedules named blocks as lost that two running servers held.

**Cause.** Two servers are removed by force, added again and started with an older map, beyond a split, at a site that missed the removal. The upper node's read of its copy counts as the operator's fresh word that they are dead.

**Fix.** The map's file names the inode that it was written to, so a node can tell a copy. It follows one as before, but takes no server for dead on its word, and logs that. A command makes the file that it is run on the store.
The search's operator no longer hands a returning server the newer map.

**Test.** `faults.servers_return_with_no_map_to_a_site_that_missed_their_removal`.

**Cost.** After the file has been restored or moved, users that wait for a removed server go on waiting until a command is repeated. A file that 0.4.0 wrote has no stamp, and is believed.

**Tried.** On paper: the folder's inode. An operator who runs commands with `--shared` on two copies still has two stores, which no node can tell.

The test once cut the pool before it powered two servers off. On a loaded host they acknowledged blocks in between, and lost them together with the site, which no promise covers: 0.5.0 failed 3 plays of 4. They now go off first.
