# S561: a start with an old key file lets a revoked key back in

**Status:** mended

**Found by** the model that built revocation, which left it unsolved.

**How it showed.** A node that started with a `master` from before the revocation served the stolen key.

**Cause.** Only the file knew.

**Fix.** Servers and upper nodes record the revocations and the retired masters that they have seen, in their folder and in the store. Neither is secret. A node reads both at its start, and derives the sites' present keys from them, so it goes on serving all others. With only retired keys, it uses none.

**Test.** `faults.old_master_lets_no_revoked_key_back_in_without_a_store`, and the two `faults.server_that_was_off_through_a_*_refuses_*`.

**Cost.** A start waits up to 250 ms for the store. A node that missed the revocation, and starts while the store is down, accepts the key until the store is back.

**Tried.** Refusing all sites until the store answers was rejected: an outage of etcd and a restart would then stop the pool.
