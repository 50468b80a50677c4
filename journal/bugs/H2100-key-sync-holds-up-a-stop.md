# H2100: the sync of a new key file holds up a revocation and a stop

**Status:** mended

**Found by** a model that read the fix of [H1710](H1710-early-sync-holds-up-a-stop.md). Another showed it on real processes.

**How it showed.** A new key file reached a server whose syncs took 30 s. SIGTERM then took 57 s, and the server kept its old keys meanwhile.

**Cause.** `KeyWatch` synced the file and its folder before it used the keys, on a thread that a stop joins.

**Fix.** It uses the keys first. Its log and `key_version` show them only after the sync, so the operator is not told of keys that a power cut could take back. A stop leaves that sync behind, as it does those of the history.

**Test.** `faults.server_stops_while_its_new_keys_do_not_sync`.

**Cost.** One short-lived thread for each change of keys. A further change waits for the sync of the last, and `ranpool keys status` shows that node as behind.
