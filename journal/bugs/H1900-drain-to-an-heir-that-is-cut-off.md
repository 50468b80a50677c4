# H1900: a drain succeeds though the heir cannot reach the site

**Status:** open

**Found by** a model that checked clients' records against the promises.

**How it showed.** Two upper nodes shared their storage, and the unused path between upper-1 and site-0 was cut. `drain upper-0 --wait` succeeded, and upper-0 was stopped. The site then had no deliveries and, with `kept_mb: 1`, no ACKs. Every acknowledged block came once the path was mended.

**Cause.** By reading: `Succession::wants` takes an offered site without asking whether that site answers this node.

**Fix.** None yet, and none was tried. By reading, it is not enough to require `Reach::is_open` there. An heir cannot tell a cut path from a site that is down, so no drain would end while a site is down. The holder knows whether it reaches the site, and must tell the heir, for instance by giving the site up in the store.

**Test.** `faults.draining_upper_keeps_a_site_that_its_heir_cannot_reach` is marked. `faults.upper_drains_while_its_site_is_down` holds, and a fix must keep it so.
