# L139: a restore loses a settled run's later blocks with no page

**Status:** mended

**Found by** the search (`--kinds ledger`), in 2 of 60,000 schedules from seed 91300000.

**How it showed.** A replaced site had its address again and served, and the application synced its blocks. The application was then restored, and the site lost its state. The blocks were gone, and nothing paged (simulated).

**Cause.** The servers said that they had freed those blocks. But in the restored ledger that run was settled, and evidence about a settled run was ignored, so that `ranpool pool accept` could end a page.

**Fix.** The ledger records that a run is accepted, apart from its being settled, and only that silences the evidence.

**Test.** `tests/search/fixed/silent-loss-91*.yaml`.
