# L848: an `adopt` before any refusal admits an empty mount

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** On real processes, a backup was restored and adopted, as the manual says. The node then started without that storage, and served. With no `adopt` it was refused.

**Cause.** Only a refused start tells `adopt` which ledger is meant. This is what is left of [L456](L456-adopt-covers-later-starts.md).

**Fix.** None was tried, for lack of time. An empty ledger could always need a refusal first.

**Test.** `faults.adopt_for_a_backup_admits_no_empty_mount`, which is marked.
