# T1652: a draining upper node leaves a site unserved that only it can serve

**Status:** mended

**Found by** the model that found [T1651](T1651-long-truce-after-a-short-outage.md).

**How it showed.** A draining node failed with a site, and was then healthy again, while its heir's storage still failed. Nobody served the site, and the drain did not end.

**Cause.** The node had given the site back to the one that it had it from, which had stopped. A draining node took no site that was entered with another.

**Fix.** Until another node has served a site, a draining node that has had it takes it again if its holder is gone or has given it up. It has not reported its drain by then. A drained node still asks for none.

**Test.** `faults.draining_upper_takes_back_a_site_that_no_other_can_serve` failed without the fix.

**Cost.** None.
