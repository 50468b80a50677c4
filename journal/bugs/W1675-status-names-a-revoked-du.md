# W1675: `keys status` names a revoked DU's own upper node

**Status:** mended

**Found by** a model that tested the operator's procedures.

**How it showed.** Step 3 of revoking a site's key always exited with 1 in a pool of DUs, and so said that the old key still worked.

**Cause.** `--without` left out the site, but not the upper node that has the same key file.

**Fix.** Leaving out a DU's site leaves out its upper node, in `status` and in a rotation.

**Test.** `faults.status_without_a_revoked_site_passes_over_its_du`.

**Cost.** None.
