# V414: `check` blames an upper node for ending the orphans of its last life

**Status:** mended

**Found by** the search, at seeds 55101638 and 70001174.

**How it showed.** A site was removed while its upper node was cut from the store, and that node restarted. The checker said that the site's users had ended without its word.

**Cause.** A life records its ledger's orphans as it reads them, which can be before it knows the time. The checker took those records for older than the life. Orphans now [wait for the store](../warrants.md), and so outlast a life more often.

**Fix.** A life records its orphans again when it begins to serve.

**Test.** `tests/search/fixed/orphans-outlast-a-life-55101638.yaml`.
