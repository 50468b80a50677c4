# O35: a replaced file can come back after a power cut

**Status:** mended in 0.7.0

**Found by** a model that read the code. No run showed it.

**How it showed.** `joined.json` and `shared-hosts.json` were renamed into place with no sync of their folder. After a power cut a node could start with the earlier text. `pool.yaml`, `network.yaml`, `first-uppers` and new keys were not synced at all.

**Cause.** The replacement was written three times, and the daemon's left the folder's sync to each caller.

**Fix.** `live::replace_file` is the only one, and always syncs the folder. Keys are synced where they are made, since they must never replace a file.

**Test.** `live.DurableFile.*`, which records the order of the syncs. No power was cut.

**Cost.** One more sync for each of those files, and for a node's facts once a second while it keeps a history.
