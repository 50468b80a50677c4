# O34: each new host name of an upper node leaves a link in `lineage/`

**Status:** mended

**Since the ledger.** There is no `lineage/`. `faults.upper_node_has_a_new_host_name_at_each_start` passes. The rest of this file describes 0.6.0.

**Found by** a model that retested the fix of [L68](L68-hosts-share-a-machine-id.md) on real processes, with time stretched 10 times.

**How it showed.** An upper node whose container was made anew 8 times had 10 entries in `lineage/`, where 0.5.0 had 1. `cp -rL` of the folder exited with 1, since the links lead nowhere.

**Cause.** A name that returns may be a replaced clone's, so each earlier name is kept for as long as the epoch lasts.

**Fix.** None is possible without L68's loss: a name that has been forgotten passes for a new one, and takes the place. A container with a fixed host name leaves no link.

**Test.** `faults.upper_node_has_a_new_host_name_at_each_start`.

**Tried,** on paper. Plain files, or one list, would suit `cp -L`. But they grow too, and need a block, so a node with a new name could not start on a full disk (P97).
