# L848: an `adopt` before any refusal admits an empty mount

**Status:** mended

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** On real processes, a backup was restored and adopted, as the manual says. The node then started without that storage, and served. With no `adopt` it was refused.

**Cause.** Only a refused start tells `adopt` which ledger is meant. This is what is left of [L456](L456-adopt-covers-later-starts.md).

**Fix.** An `adopt` that no refusal came before is for any ledger but an empty one. An empty one is refused, the log says to mount the storage, and the adoption stands for the backup. Only an `adopt` after that refusal admits an empty ledger.

**Test.** `faults.adopt_for_a_backup_admits_no_empty_mount` and `faults.adopt_admits_an_empty_ledger_only_once_that_was_refused`.

**Cost.** To empty the storage on purpose, you start the node once before `adopt`. The steps had to differ somewhere, since the pool sees the same in both cases. So it is with a backup that lacks one of the node's sites. Three tests that adopted an empty ledger at once now take that step.

**Rejected on paper.** A flag `--empty`. It would also break the usual case, in which the node has been refused before the operator acts.

**What was left.** If the node was refused as empty before the operator restored a backup, that `adopt` covered an empty ledger too. That was mended as [L1421](L1421-adopt-after-an-empty-refusal.md).
