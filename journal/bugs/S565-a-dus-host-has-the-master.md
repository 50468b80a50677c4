# S565: revoking a DU's site does not shut its host out

**Status:** open

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** Its upper node is still heard, and could derive any site's new key.

**Cause.** An upper node has `master`, and the store's credentials.

**What a fix needs.**

1. A file `upper-N` with a key that is derived as a site's is, with its own count of revocations. It covers that node's datagrams with servers, which choose it by the envelope. Upper nodes never talk to each other.
2. An upper node without `master` uses the files of its own sites. A DU has that file already.
3. Servers check that the sender has the site, for `Confirm`, `Lacking`, `Receipt` and `Tenure`. They treat its word on lives, folders, settings and the time as a site's.
4. It needs a way to take turns without the right to write the whole map.

The first two add a file and a command, which is a feature. Without the last two, they would promise more than they keep. Until then, a rotation shuts the host out, and `ranpool keys revoke` says so.

**Test.** `faults.revoking_a_dus_site_shuts_its_host_out`, which is marked.
