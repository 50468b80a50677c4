# S1101: a node reads the store's revocations only once

**Status:** mended before any release had it

**Found by** a model that followed the operator's manual on real processes.

**How it showed.** etcd was down during a revocation. Nodes that had been off reached it before another had written the record, and acknowledged the revoked key's blocks from then on.

**Cause.** `WithdrawalKeeper` stopped reading after the store's first answer.

**Fix.** It reads each second, and takes what it finds.

**Test.** `faults.running_nodes_learn_of_a_revocation_that_reaches_the_store_late`.

**Cost.** Each server and upper node reads one more key a second. A revocation now takes effect everywhere once one node has the file. A node that lacks that file for a minute raises `RanpoolKeyFileRefused`.
