# W505: after a restore of the store, `apply` reaches no node

**Status:** mended

**Found by** a model that restored etcd, and went on from another copy of the folder.

**How it showed.** `apply` exited with 0. No node took the change, and none could read the map any more.

**Cause.** The restored store gave a version that the nodes already had.

**Fix.** Configurations are ordered by when they were applied. Servers and upper nodes write theirs back into a store that has an older one. A node refuses one that gives its numbers another meaning, and says where to apply again. [The design](../keeping-the-configuration.md) has the options.

**Test.** `faults.apply_from_another_folder_follows_what_a_restored_store_has_lost` and `faults.version_that_a_restored_store_gives_again_reaches_every_node`.

**Cost.** Those nodes read the configuration every 10 s while the map names an older one. Upper nodes do so until a pool's first change.
