# L66: a server that is moved into `spares` by hand counts as removed

**Status:** mended

**Found by** a model that followed a lead, on real processes.

**How it showed.** After a power cut two holders were moved from `nodes` to `spares` in every `network.yaml`, and then added again with `ranpool pool add`. In between, 60 to 70 acknowledged blocks that their spools had were named as lost.

**Cause.** A spare with no address is out whatever the map says. So the edit did what `remove --force` does, though nobody had said that the servers were dead.

**Fix.** A server or an upper node whose `lineage/` shows that such a spare has run takes the map's word for it, and logs what to do. Until it has an address it is a silent member. It is [L37](L37-view-of-an-unread-map.md)'s rule, with one more witness.

**Test.** `faults.holders_are_listed_as_spares_and_added_again`. `removed_servers_are_listed_as_spares` shows that the edit still works after a removal.

**Cost.** Orphans wait for such a server. The log line comes for one that was rightly removed too, until it is added. A `ranpool pool` command from an edited folder writes every spare that has no address into the map as out, and prints that; it then counts as removed. An upper node in a new folder has no such witness.
