# H908: etcd starts once without its data, and healthy upper nodes then exit with 4

**Status:** open

**Found by** a model that tested the fixes of the map's store. 0.7.0 has it too.

**How it showed.** etcd started empty, as with a late volume, and then again with its data. The upper node called its ledger stale, and so did each later start until `adopt`. No block was lost.

**Cause.** Against a store that has gone back, `TurnTaker::propose` uses its last turn's number again and forgets that turn's value. The true store then has the same number with another value.

**Fix.** None has been tried. Skipping two numbers would mend this case. On paper, it also lets a backup that is two turns behind win an emptied store over the latest ledger. The ledger should rather keep the last value that a store confirmed, which changes its format.

**Test.** `faults.etcd_starts_once_without_its_data` is marked.
