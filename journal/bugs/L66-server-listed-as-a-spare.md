# L66: a server that is moved into `spares` by hand counts as removed

**Status:** mended

**Since the ledger.** A server frees a copy only once the application has synced it, so the blocks come when it is added again, late if need be. `faults.holders_are_listed_as_spares_beside_an_upper_node_in_a_new_folder` waits for them all. The rest of this file describes 0.6.0.

**Found by** a model that followed a lead, on real processes.

**How it showed.** After a power cut two holders were moved from `nodes` to `spares` in every `network.yaml`, and then added again with `ranpool pool add`. In between, 60 to 70 acknowledged blocks that their spools had were named as lost.

**Cause.** A spare with no address is out whatever the map says. So the edit did what `remove --force` does, though nobody had said that the servers were dead.

**Fix.** A server or an upper node whose `lineage/` shows that such a spare has run takes the map's word for it, and logs what to do. Until it has an address it is a silent member. It is [L37](L37-view-of-an-unread-map.md)'s rule, with one more witness.
A `ranpool pool` command from an edited folder writes every spare that has no address into the map as out, with no date. That counted as a removal too, and lost 69 blocks in a play. The upper node now keeps such a server as its record has it ([L76](L76-emptied-store-passes-for-whole.md)).

**Test.** `faults.holders_are_listed_as_spares_and_added_again`, and `_one_at_a_time`. `removed_servers_are_listed_as_spares` shows that the edit still works after a removal.
`holders_are_listed_as_spares_beside_an_upper_node_in_a_new_folder` shows what is left.

**Cost.** Orphans wait for such a server. The log line comes for one that was rightly removed too, until it is added. One that is dead must be added and then removed.

**Tried.** An upper node in a new folder has no such witness, and takes the edit for the operator's word. On paper, the application's record could be one. But it does not show whether a server ever ran, so one that was listed by mistake and then made a spare would be waited for.
