# H2602: a drain succeeds if the heir has only just lost the site

**Status:** mended

**Found by** the model that mended [H1900](H1900-drain-to-an-heir-that-is-cut-off.md), by reading. It was then shown on real processes, in stretched time.

**How it showed.** The path between upper-1 and site-0 was cut, and upper-0 was drained at once. Upper-1 took the site, and upper-0 reported that it had left. As in H1900, the site then has no upper node until the path is mended, and its acknowledged blocks wait.

**Cause.** The heir takes a site whose last answer is under 250 ms old, and that answer may be from before the cut.

**Fix.** By [the rule of confirmed changes](../confirmed-changes.md), the drain is done only when the site has said that it has answered its new holder. An heir also takes an offered site only on an answer from after the offer, so that this cut moves nothing. A cut after the site's word is a new fault.

**Test.** `faults.draining_upper_keeps_a_site_that_its_heir_has_just_lost` is unmarked and unchanged. `UnreachedSite.IsNotTakenOnAnAnswerFromBeforeTheDrain` cuts in the very slot of the order.
