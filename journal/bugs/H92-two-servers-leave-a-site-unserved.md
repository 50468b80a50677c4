# H92: a pool of two servers leaves a site unserved after a replaced server has come back

**Status:** open

**Found by** the search (`--kinds ledger`), in 3 of about 76,000 schedules.

**How it showed.** A site had no block acknowledged for 1.5 s after the last fault (simulated). In each schedule the pool has two servers, and one is replaced and then has the address again.

**Cause.** Not established. The guess is that the server, being retired, can neither hand over, which takes two others, nor be taken up by a site that is choosing anew.

**Test.** `search.Search.APoolOfTwoServersServesAfterReplacements` is marked, and plays `tests/search/open/unserved-*.yaml`.
