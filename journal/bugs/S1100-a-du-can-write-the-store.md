# S1100: a DU's host can write the map's store

**Status:** open

**Found by** the model that mended [S565](S565-a-dus-host-has-the-master.md), of which this is the rest.

**How it showed.** `ranpool pool remove`, given on one DU's host, removed another DU's site. By reading, a faulty DU can also raise its own site's warrant to the highest number, at the servers and in the store, and a revocation does not lower it.

**Cause.** An upper node writes its turns and its site's folder to the store. All sites' turns are one document, and the folders are in the map. So etcd's permissions cannot confine it.

**What a fix needs.** A document for each site, with the site's turn, warrant and retired folders. Or the servers could write for a DU. Neither was tried, for lack of time. Until then, each DU needs an etcd user of its own, which is deleted when its key is revoked.

**Test.** `faults.dus_host_removes_no_other_site`, which is marked. A fix must also give that host the lesser rights that it then needs.
