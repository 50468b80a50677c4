# L306: a cloned site's blocks are lost with no page

**Status:** mended

**Found by** the search (`--kinds ledger`), at seed 31033765, in 50,000 schedules.

**How it showed.** Six acknowledged blocks were gone, and nothing paged (simulated). While the upper node was away, a site was replaced by one with a copy of its state. That one and both holders then lost everything, and the first site had its address again.

**Cause.** A run that inherits a roll serves before the ledger has recorded it, so that a crash does not wait for the upper node. A copy inherited it too. The original then vouched that all was safe, and the roll moved past the servers' restarts. To all who were left, that looks just like a power cut in the office.

**Fix.** The kept memory notes which file it is in. A copy loses its roll, and so serves only once the ledger has its run. Live, only a copy under the same kernel is concerned, as between containers: any other was already taken for a reboot. After the fix, none of 56,000 fresh schedules failed.

**Other options.** Making every new run wait would stop a site that crashes while its upper node is away. A page whenever two domains restart while the site is unheard would follow every power cut in the office.

**Limit.** A state that is written back into the same file still serves at once. Seed 31031042, from the same search, was the limit that Guarantees names: the application was restored before the run's turn had reached the store. It passes now only because its run was a copy.

**Test.** `tests/search/fixed/unrecorded-clone-31033765.yaml`, and `faults.copy_of_a_sites_state_waits_for_the_ledger`.
