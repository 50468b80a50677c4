# L61: a replaced host that never saved its lineage takes the place back

**Status:** open if the folder takes not even a link, and mended if it only has no room

**Found by** a model that retested [lineages](../lineages.md) on real processes. It is a part of L42.

**How it showed.** An upper node's disk was full from its first start. It was replaced, and its host booted again. The old application got 740 blocks and 8 gaps.

**Cause.** With no file, a start is a new lineage, as a replacement's is. A node must start on a full disk (P97).

**Fix.** While the file cannot be written, the node keeps its own lineage as the text of a symbolic link in the folder. A short link needs no block, as was seen on a full ext4. The node still logs an error, since it forgets who else has been replaced.

**What is left.** A folder that is read-only, has no inode left, or whose file system wants room for any new name.

**Test.** `faults.replaced_host_that_could_not_save_its_lineage_boots` and `node_that_could_not_save_its_lineage_moves_back_as_the_message_says`. `replaced_host_with_a_read_only_folder_boots` shows what is left, and is marked as open.

**Cost.** Such a folder has a link that leads nowhere, until the file is saved.

**Next design** (not built, not modelled). A node that finds no lineage file sends a name that needs no write, made of the host and the folder, with its answer. Peers save it beside the lineage, and stop a start whose name belongs to a lineage that was replaced. A host that is installed anew must get another name, or it would be stopped by mistake.
