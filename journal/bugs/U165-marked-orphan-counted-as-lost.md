# U165: blocks that two servers held were counted as lost

**Status:** mended

**Found by** the search, at seed 677 of `faults,disasters,stale`. It needs no shared storage. No release had it.

**How it showed.** A site was removed by force and added again, while its upper node had an old map and could not hear it. That node then rebooted. It named a gap, and counted 14 blocks as lost that came by `recovered` 0.2 ms later.

**Cause.** The site's new run had kept users that the ledger had orphaned, and marked more of their blocks. Once all earlier runs are settled, orphans end without a census. That also passed over what the present run had marked.

**Fix.** An orphan whose mark is above its cursor waits for the census. A first guess, that an answer was older than the mark, changed nothing: no census had been asked.

**Test.** `tests/search/fixed/marked-orphan-is-asked-for.yaml`.
