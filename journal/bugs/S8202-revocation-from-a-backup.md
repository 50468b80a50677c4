# S8202: `keys revoke` from a backup of the keys revokes nothing

**Status:** mended

**Found by** a model that followed the operator's manual on real processes.

**How it showed.** The backup was from before the site's last revocation. `revoke` and `keys status` exited with 0, and the key got about 1,150 ACKs in 10 s.

**Cause.** The command counted on from its file, and so arrived at the key that was in use.

**Fix.** The count lies above the file's and the record's, and is at least the seconds since 2026. If the record was lost and the clock is wrong too, [the nodes notice](../the-store-orders-keys.md#revocations) and refuse both keys. A revocation under a key that has been rotated since now holds as well, and a running node takes a file of a lower version if it revokes more.

**Test.** `faults.revocation_from_a_backup_ends_the_key_in_use` fails with 0.8.0. `ops.Record.ARevocation*` has the wrong clock and the rotated key.

**Cost.** The number in a `revoked` line no longer says how often. Each revocation adds about 40 bytes to the record.
