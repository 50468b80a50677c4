# W843: an adopted ledger serves a user that another had ended as settled

**Status:** mended

**Found by** a model that checked [the proofs](../what-no-pool-can-tell.md).

**How it showed.** By reading. The guarantees have it as an exception, and the witness as an excuse.

**Cause.** Users go on through an `adopt`. If the first ledger is adopted again, it gets their blocks after their end. They come as recovered, and `RanpoolLedgerBehind` pages.

**Fix.** A ledger that needed the `adopt` notes its warrant at that moment. It gives no new warrant to a site whose users are from before that. The site reports its marks, so that the gaps are named, hands over for up to 500 ms, and then asks for new users. The witness's excuse is deleted.

**Tried on paper.** Orphaning the users at the `adopt`. The ledger does not know which users the site has by then, and their gaps would go unnamed.

**Test.** `custody.Warrants.AnAdoptedLedgerServesNoUserThatTheLastHadEnded`.

**Cost.** An `adopt` that was needed ends all users of its sites. The ledger has one more kind of entry, which 0.7.0 cannot read.
