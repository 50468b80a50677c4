# L118: narrowing a carrier strands acknowledged blocks

**Status:** mended

**Found by** a model, on real processes of 0.6.0. Its cause is by reading.

**How it showed.** The servers were stopped before the site, and a carrier was narrowed from 106 PRBs to 24. The site's acknowledged blocks never came, it never drained, and nothing alerted.

**Cause.** A third copy was decoded by the present configuration, and not by its own.

**Fix.** Each kept attempt carries all that is needed to decode it.

**Test.** `faults.carrier_is_narrowed_while_its_site_has_the_last_copies`.
