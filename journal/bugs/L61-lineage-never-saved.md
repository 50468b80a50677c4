# L61: a replaced host that never saved its lineage takes the place back

**Status:** mended. A server or a site can still do so, which loses no block ([H62](H62-unsaved-server-or-site-returns.md))

**Found by** a model that retested [lineages](../lineages.md) on real processes. It is a part of L42.

**How it showed.** An upper node's disk was full from its first start. It was replaced, and its host booted again. The old application got 740 blocks and 8 gaps. With a read-only folder it got 968.

**Cause.** With no file, a start is a new lineage, as a replacement's is. A node must start on a full disk (P97).

**Fix.** While the file cannot be written, the node keeps its own lineage as the text of a symbolic link in the folder. A short link needs no block, as was seen on a full ext4. The node still logs an error, since it forgets who else has been replaced.

An upper node tells no server a new lineage until the file or the link is synced. So one that can save neither starts, says why it waits, stops no other, and takes no block. That also closes the moment before a slow disk's first sync.

**Test.** `faults.replaced_host_that_could_not_save_its_lineage_boots`, `node_that_could_not_save_its_lineage_moves_back_as_the_message_says`, `replaced_host_with_a_read_only_folder_boots` and `upper_node_serves_once_its_read_only_folder_has_a_disk_for_lineages`.
The third once needed the read-only node to serve. It now lets it wait, and also judges the run.

**Cost.** A full folder has a link that leads nowhere, until the file is saved. An upper node's first start from a folder waits 10 ms and three syncs. It waits for the operator if the folder is read-only, has no inode left, or is on a full file system that wants room for any new name.
