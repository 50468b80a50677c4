# W843: an adopted ledger serves a user that another had ended as settled

**Status:** open

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** By reading. The guarantees have it as an exception, and the witness as an excuse.

**Cause.** Users go on through an `adopt`. If the first ledger is adopted again, it gets their blocks after their end. They come as recovered, and `RanpoolLedgerBehind` pages.

**Fix.** None was tried, for lack of time. An `adopt` could end all of the site's users before it serves.

**Test.** None is marked. Deleting `was_given_up` from `src/rig/witness/verdict.cpp` makes the `ledger` search look for it.
