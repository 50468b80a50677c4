# S1102: a restored store forgets which keys are revoked

**Status:** mended before any release had it

**Found by** a model that followed the operator's manual on real processes.

**How it showed.** After a restore of etcd, nodes that started with an old `master` gave the revoked key 680 ACKs.

**Cause.** A node wrote the record only when its own had changed since its last write.

**Fix.** It compares with what the store has at [each look](S1101-revocations-are-read-once.md). A starting node [asks its peers](S850-revoked-key-while-the-store-is-away.md) too.

**Test.** `faults.restored_store_is_given_the_revocations_again`.
