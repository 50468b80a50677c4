# S850: a node that missed a revocation accepts the key until it reaches the store

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/operations.md`.

**Cause.** A start waits only 250 ms for the store. This is what is left of [S561](S561-old-master-lets-a-key-in.md).

**Fix.** None was tried, for lack of time. The node could serve no site until the store or a peer has told it of the revocations.

**Test.** `faults.server_that_missed_a_revocation_refuses_that_key_without_the_store` is marked.
