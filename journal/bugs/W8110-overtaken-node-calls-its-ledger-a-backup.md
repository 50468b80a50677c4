# W8110: an upper node that was overtaken calls its ledger a backup

**Status:** mended

**Found by** `ranpool search --kinds ledger`, on seed 811007485, once it asked whether a ledger that is called a backup is one. It was the only failure in 12,000 schedules, and 0.8.0 has it too.

**How it showed.** With shared storage, an upper node paused just after it had read a site's ledger. Another took the site and served it. The first then logged that the ledger had gone back, declined the site, and told the operator to run `adopt`.

**Cause.** A server tells [an inquiry](../inquiry.md) only what the ledger's last writer had it free. The site tells all that it has freed, also for a later holder.

**Fix.** With shared storage, the site's word refutes a ledger only once a later read of the store shows no later holder. The ledger is not proven meanwhile.

**Test.** `tests/search/fixed/paused-in-an-inquiry-811007485.yaml`.

**Cost.** Such a refusal takes one more read of the store.

**Rejected.** The site could name the term that it follows. But terms go back with a restored store, and a real backup would then only page where it is now refused.
