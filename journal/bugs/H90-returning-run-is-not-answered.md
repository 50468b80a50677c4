# H90: a run that had the address again got no answer for ever

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 1 of 12 schedules.

**How it showed.** A site was replaced, and the old host then had the address again. It never handed over its blocks, or never served (simulated).

**Cause.** It did not name itself again to an upper node that had taken another run meanwhile. Once it did, a run that was sealed was still taken for a replay, in 1 of 3,000 schedules.

**Fix.** An answer that names no run makes the site start its reports over, with its seal. A sealed run is recorded again once its successor has been silent for 100 ms.

**Test.** `search.Search/RandomSchedules.DropNothingWhenNodesAreRestoredClonedOrReplaced` and `tests/search/fixed/sealed-run-has-the-address-again.yaml`.
