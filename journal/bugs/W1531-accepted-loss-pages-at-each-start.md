# W1531: an accepted `RanpoolLedgerBehind` came back at each start

**Status:** mended

**Found by** a model that followed the manual on the real programs.

**How it showed.** After a restore, `adopt` and `accept`, the page returned whenever the site's ledger was next claimed.

**Cause.** Servers remember their freed copies for as long as they run. The ledger remembered its page for one only by a marked gap, or by accepting the copy's whole run. A copy of the present run or of an unknown one might have neither, so each first census paged for it again.

**Fix.** The ledger notes each freed copy that it has paged for, and does not page for that very copy again.

**Test.** `upper.Backup.AnAcceptedPageComesBackOnlyForAnotherLoss`.

**Cost.** A restore adds an entry for each such copy. A server that was silent until after the `accept` can still name others, which page once.
