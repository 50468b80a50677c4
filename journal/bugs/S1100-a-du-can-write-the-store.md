# S1100: a DU's host can write the map's store

**Status:** mended

**Found by** the model that mended [S565](S565-a-dus-host-has-the-master.md), of which this is the rest.

**How it showed.** `ranpool pool remove`, given on one DU's host, removed another DU's site. A faulty DU could also raise its own site's warrant to the highest number, or keep the servers from heeding that site's removal. A revocation undid neither.

**Cause.** An upper node wrote its turns and its site's folder to the store. All sites share those documents, so etcd's permissions could not confine it.

**Fix.** A DU only reads the store, and [the servers write for it](../du-keys.md#the-store). A DU on a host with no server refuses to start if it can write. Its counts can rise only as the pool's time passes, so its next host always has room above them.

**Test.** `faults.dus_host_removes_no_other_site` and the three after it, `faults.du_that_can_write_the_store_is_refused`, and `server.FaultyDu.*`.

**Cost.** A pool of DUs on several hosts needs etcd with users. A DU starts only while some server reaches the store, and learns of each write up to 70 ms after it.
