# S1707: a DU's rights are not checked if etcd is away at its start

**Status:** open

**Found by** a model that read the fix of S1100.

**How it showed.** A DU with etcd's root user was started while it was cut off from etcd. It served once the cut had healed.

**Cause.** `du::require_confined` tries one write, and takes any error for a lack of rights.

**Fix.** None was tried, for lack of time. To refuse would stop a DU that comes back before etcd after a power cut. The check should move to where the DU first reads the store.

**Test.** `faults.du_that_can_write_the_store_is_refused_though_it_was_away` is marked.
