# S2800: a rotation that no node saw is not recorded

**Status:** mended

**Found by** a model that tested the library's clients and the operator's tools.

**How it showed.** `keys stage`, `switch` and `retire` were all run while the pool was stopped. Later, three nodes started with the `master` from before, and a site got 479 ACKs in 8 s under the retired key.

**Cause.** The record listed the keys that are refused, and a node learnt of one only from a file that had both keys. 0.7.1 let `keys retire` add it. That left every key that 0.7.0 had retired, since its last file has no trace of the old key, and a first `master` looks exactly like a new one from `ranpool keygen`.

**Fix.** [The store names the key that is allowed](../the-store-names-the-key.md). The first start enters it, and any other is refused until `ranpool keys` says otherwise.

**Test.** `faults.key_that_an_earlier_release_retired_stays_refused` and `faults.wholly_new_key_serves_only_once_it_is_entered` fail with 0.7.1. The first writes the file that a rotation under 0.7.0 leaves, and erases the record, which 0.7.0 did not keep. `ops.ReleasedRecord.*` open the files that 0.7.1 wrote.

**Cost.** A wholly new key takes `ranpool keys enter`. The first node to start after the upgrade must have the present `master`, or that command has to correct it.
