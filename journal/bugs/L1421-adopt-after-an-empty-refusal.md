# L1421: an `adopt` for a backup admits an empty mount that was refused before

**Status:** open

**Found by** a model that checked its own fix of [L848](L848-adopt-before-a-refusal-admits-any-ledger.md).

**How it showed.** An upper node is refused with an empty ledger. The operator restores a backup, and runs `adopt`. The node then starts without that storage, and takes its turn with an empty ledger.

**Cause.** Only a refused start tells `adopt` which ledger is meant, and the last one was empty. The pool does not see the restore, so these are the very steps that empty the storage on purpose. `adopt` prints that it covers an empty ledger.

**Fix.** In part. A refused start leaves a random mark in the empty storage, and tells the store of it. `adopt` then covers any backup, and no empty storage but that one. If other empty storage is refused after that, a second `adopt` covers any, since storage that is new at each start could not be adopted otherwise.

**What is left.** The storage that was refused may be the bare mount point itself. In history A the operator means to go on there. In B a volume is mounted over it, restored, and not mounted at the next start. A mount leaves no trace below it, so the node and the store see the same in both. A is the documented way to go on from an empty ledger. Only another step, such as a flag `--empty`, could tell them apart.

**Test.** `faults.adopt_for_a_backup_admits_no_empty_mount_though_one_was_refused_before` and `upper.Backup.AnAdoptAfterAnEmptyRefusalIsForThatStorageOrABackup`. `faults.adopt_for_a_backup_does_not_admit_the_mount_point_that_was_refused` is marked.

**Cost.** Storage that is emptied once more between the refusal and the start takes a second `adopt`.

**A second model's verdict: the proof holds only for today's commands.** The two histories are alike, but the operator knows which is meant, and the proof names the flag that would ask. That would change a step of 0.7.0's manual. So this is a choice, and a fix is left to try.

**Also tried.** A flag, `adopt --empty`, without which only a backup is admitted. The marked test passed once with it. It was left out, since it breaks the plain `adopt` of 0.7.0's manual and the other tests had not been run with it.
