# V758: `check` blames the pool for a revoked site

**Status:** mended

**Found by** a model that tested the keys.

**How it showed.** A site's key was revoked for 8 s, and promise 5 was called broken.

**Cause.** A slot that nobody answers counts as late, and no record showed that the servers had been told not to answer.

**Fix.** A process's facts say when it took each version of its keys, and which sites that revokes. `gather` makes a partition of that, between each server and the site, until the site takes a later key. Facts of earlier releases lack the field, and are read as before.

**Test.** `faults.revoked_site_is_cut_off_until_it_has_its_new_key`.

**Rejected.** Not counting unanswered slots as admitted would also excuse a pool that stalls.
