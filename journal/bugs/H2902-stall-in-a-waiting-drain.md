# H2902: one stall hands a draining node's site to an heir that cannot reach it

**Status:** open

**Found by** a model that checked clients' records against the promises, on real processes in stretched time. It gets round the fix of [H1900](H1900-drain-to-an-heir-that-is-cut-off.md).

**How it showed.** The path between upper-1 and site-0 was cut, so upper-0's drain waited. Then upper-0 stalled once for 60 ms, or the site for 400 ms. Upper-1 took the site, and upper-0 was `drained` within half a second. The site had no deliveries and no downlink until the path was mended or upper-0 was added, although upper-0 ran and reached it. No acknowledged block was lost.

**Cause.** `Succession::wants` does not ask whether the site answers if its holder is silent, or has given it up. A node that is in service takes such a site back as neglected. One that drains does not, and it counts as having left once it holds no site.

**Tried.** Nothing was built, since it was found too late to test a change of the handover. The draining node could go on knocking, take a neglected site back, and not report while a site that answers it is unattended.

**Test.** `cases.sim-upper-stalls-while-its-drain-waits` is marked. On both its seeds, 60% of the simulated site's downlink slots are blank. Without the stall, the case holds. With the stall and no drain, one seed had 4%. The stall of the site has no test.
