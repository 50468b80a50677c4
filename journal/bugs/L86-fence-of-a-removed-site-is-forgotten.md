# L86: restarts forget that a removed site's users have ended

**Status:** mended

**Since the ledger.** There is no fence to forget. Blocks of ended users are handed over late. `faults.servers_restart_beside_a_removed_site_with_neither_the_map_nor_the_upper_node` waits for them all. The rest of this file describes 0.6.0.

**Found by** a model that tested the core on real processes. It is the rest of [L5](L5-stale-map-and-forced-removal.md).

**How it showed.** A site that heard only servers was removed with `--force` while it ran, and added again. The upper node and each server then restarted in turn. The site got ACKs again for its ended users, and 2,274 and 2,286 blocks were dropped with no gap or alarm. With no `add`, it took the servers' restart while the upper node was away.

**Cause.** The fence was only in memory, at the servers and at the upper node. A new life set it only for a site that was still out.

**Fix.** It follows from the map. No view from before a site's last addition is served, by the upper node's record and by each server's own map. Nor is one from before its removal, once the record shows that its users have ended, or if the server's first map has it removed.

**Test.** `faults.removed_site_is_added_unawares_and_the_office_restarts_in_turn`, and `servers_restart_beside_a_removed_site_while_the_upper_node_is_away`.

**Cost.** A site that is removed and added again gets no ACK until it has heard its upper node, even if it missed both. A server that restarts does not help a removed site to drain.

**What is left.** Servers that restart with neither the map nor the upper node still cannot know. `faults.servers_restart_beside_a_removed_site_with_neither_the_map_nor_the_upper_node` shows it: 1,056 and 1,145 blocks were lost in silence, since the site then rebooted.
The fence would have to be on the servers' disks. There was no time to try that.
