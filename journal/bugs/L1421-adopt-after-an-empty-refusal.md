# L1421: an `adopt` for a backup admits an empty mount that was refused before

**Status:** open

**Found by** a model that checked its own fix of [L848](L848-adopt-before-a-refusal-admits-any-ledger.md).

**How it showed.** An upper node is refused with an empty ledger. The operator restores a backup, and runs `adopt`. The node then starts without that storage, and takes its turn with an empty ledger.

**Cause.** Only a refused start tells `adopt` which ledger is meant, and the last one was empty. The pool does not see the restore, so these are the very steps that empty the storage on purpose. `adopt` prints that it covers an empty ledger.

**Fix.** None yet.

**Rejected on paper.** A flag `--empty`, as in L848. It would tell the two cases apart, but change a documented step.

**Test.** `faults.adopt_for_a_backup_admits_no_empty_mount_though_one_was_refused_before` is marked.
