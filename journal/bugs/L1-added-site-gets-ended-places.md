# L1: `pool add` hands a running site places that are still being ended

**Status:** mended

**Found by** a model, on real processes (`readd_unsynced`, `readd_churn`, `readd_orphans`, `vacancy_of_an_orphan`).

**How it showed.** 700 of 1,500 acknowledged blocks were dropped in silence, after a clean restart of the upper node.

**Cause.** A `Vacancy` had none of a Welcome's guards, and a site that ran throughout never joined again.

**Fix.** A site joins again when it is added, and whenever it returns to service. It takes no ACK meanwhile. No `Vacancy` is sent for a place that is being ended.

**Test.** `tests/faults/test_site_added_again.py`, and `model.needs_REJOIN`.

**Cost.** A drained site that is called back waits for its upper node.
