# W203: the page for an adopted ledger came back after each `accept`

**Status:** mended, and never released

**Found by** a model that restarted a pool on empty storage.

**How it showed.** After an empty ledger was adopted, `ranpool_ledgers_behind` rose again at once after `ranpool pool accept`, if the site had restarted since its users attached.

**Cause.** Each copy names the run in which its user attached. A ledger that lacks that run is behind, and it went on lacking it, so every block said so again.

**Fix.** The ledger enters the run once it has noted that it is behind. It enters it as settled, since a run that it lacked kept no doubt open either.

**Test.** `faults.page_stays_accepted_after_empty_storage_is_adopted`.
