# H908: etcd starts once without its data, and healthy upper nodes then exit with 4

**Status:** mended

**Found by** a model that tested the fixes of the map's store. 0.7.0 has it too.

**How it showed.** etcd started empty, as with a late volume, and then again with its data. The upper node called its ledger stale, and so did each later start until `adopt`. No block was lost.

**Cause.** Against a store that has gone back, `TurnTaker::propose` uses its last turn's number again and forgets that turn's value. The true store then has the same number with another value.

**Fix.** The ledger keeps the last five values that it gave up while the store did not have them, in a new kind of entry. A store that shows one has had no other ledger's turn since. The numbers are as before, so no backup gains on the latest ledger.

**Test.** `faults.etcd_starts_once_without_its_data`, `upper.Turns.AStoreThatGoesBackAndForthStopsNobody` and `AStoreThatWasOneTurnBackStopsNobodyOnceTheNewerIsPutBack`.

**Cost.** One entry for each site, which 0.7.0 cannot read.

**Rejected on paper.** Skipping numbers needs no entry. But it lets an older backup win an emptied store over the latest ledger.
