# S2201: a key that is retired at a start is not recorded

**Status:** mended

**Found by** a model that tested the operator's tools.

**How it showed.** The files of `keys retire` were copied to a stopped pool. Later, three nodes started with the `master` from before, and a site got 344 ACKs under the retired key.

**Cause.** A key counted as retired only if one process had seen both files.

**Fix.** The record now has each rotation that is under way, as the names of its two keys. A node whose file shows that the new key's rotation is over retires the old key, and those before it. An old file also tells of its rotation, so by reading, a key that was retired under 0.7.0 is recorded once such a file meets a node with a newer one. S2800 has what this left.

**Test.** `faults.key_that_was_retired_in_a_stopped_pool_stays_refused` and `ops.KeyChange.AKeyIsRetiredThoughEachFileIsTakenAtAStart`.

**Cost.** One more write to the store for each rotation.
