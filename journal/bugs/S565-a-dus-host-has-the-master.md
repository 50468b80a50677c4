# S565: revoking a DU's site does not shut its host out

**Status:** mended

**Found by** a model that read 0.7.0 for places that act before a check.

**How it showed.** Its upper node is still heard, and could derive any site's new key.

**Cause.** An upper node has `master`, and the store's credentials.

**Fix.** With `pool.dus: true`, a DU's upper node has [only its site's key](../du-keys.md), and servers take its word for that site alone. Without that setting, a DU on a host with no server refuses to start. The store's credentials were [S1100](S1100-a-du-can-write-the-store.md).

**Test.** `faults.revoking_a_dus_site_shuts_its_host_out` and the others in `test_du_keys.py`, `faults.du_that_would_need_the_master_key_is_refused`, `server.FaultyDu.*`, and `node.DusKey.SpeaksAsItsOwnUpperNodeAndToServersOnly`.

**Cost.** A pool of DUs must set the key, and rotate once. A server reads the entries of each datagram from a DU's upper node twice, which was not timed.
