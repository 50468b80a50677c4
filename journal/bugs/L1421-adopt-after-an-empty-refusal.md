# L1421: an `adopt` for a backup admits an empty mount that was refused before

**Status:** mended

**Found by** a model that checked its own fix of [L848](L848-adopt-before-a-refusal-admits-any-ledger.md).

**How it showed.** An upper node is refused with an empty ledger. The operator restores a backup, and runs `adopt`. The node then starts without that storage, and takes its turn with an empty ledger.

**Cause.** Only a refused start tells `adopt` which ledger is meant, and the last one was empty. The pool does not see the restore, so these are the very steps that empty the storage on purpose. A mount leaves no trace below it, so the node and the store see the same in both. Only the operator knows which is meant.

**Fix.** A plain `adopt` admits only a backup. `adopt --empty` also admits the empty storage that was refused, which a refused start has marked at random. If other empty storage is refused after that, a second `adopt --empty` covers any, since storage that is new at each start could not be adopted otherwise. The node's error and the plain command both name the flag.

**Test.** `faults.adopt_for_a_backup_does_not_admit_the_mount_point_that_was_refused`, `faults.adopt_for_a_backup_admits_no_empty_mount_though_one_was_refused_before` and `upper.Backup.AnAdoptAfterAnEmptyRefusalIsForThatStorageOrABackup`.

**Cost.** A script for 0.7.0 that empties the storage needs the flag, and the changelog says so. Without it the node is refused again, and nothing is lost. Storage that is emptied once more between the refusal and the start takes a second `adopt --empty`.

**Options.**

| Option | Why not |
| --- | --- |
| The mark alone, which was the first fix | The storage that was refused may be the bare mount point itself |
| A second plain `adopt` admits the empty ledger. Not built | A script that retries would give that word unawares, and 0.7.0's steps would break all the same |
| `adopt` looks whether the marked storage is still in place. Not built | It may run on another host, or before the volume is mounted, and only the application knows its storage |

**A second model's verdict on the changed tests: as strict.** They give the flag where they mean an empty ledger, and assert no less. Two unchanged tests had come to ask less, since a plain `adopt` now passes them at once. They are `..._though_one_was_refused_before` and `faults.adopt_admits_an_empty_ledger_only_once_that_was_refused`, and both now give `--empty`.
