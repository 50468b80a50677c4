# H2902: one stall hands a draining node's site to an heir that cannot reach it

**Status:** mended

**Found by** a model that checked clients' records against the promises, on real processes in stretched time. It gets round the fix of [H1900](H1900-drain-to-an-heir-that-is-cut-off.md).

**How it showed.** The path between upper-1 and site-0 was cut, so upper-0's drain waited. Then upper-0 stalled once for 60 ms, or the site for 400 ms. Upper-1 took the site, and upper-0 was `drained` within half a second. The site had no deliveries and no downlink until the path was mended or upper-0 was added, although upper-0 ran and reached it. No acknowledged block was lost.

**Cause.** `Succession::wants` does not ask whether the site answers if its holder is silent, or has given it up. A node that is in service takes such a site back as neglected. One that drains does not, and it counts as having left once it holds no site.

**Fix.** By [the rule of confirmed changes](../confirmed-changes.md), the drain is done only when each site that answers the draining node says that it has answered another. The draining node takes a neglected site back, and so does a drained one for as long as it runs. A site counts as down only after a second of silence.

**Test.** `cases.sim-upper-stalls-while-its-drain-waits` is unmarked and unchanged. Before the fix, 60% of the simulated site's downlink slots were blank on both seeds. `cases.sim-site-stalls-while-an-upper-drain-waits` has the stall of the site. The `UnreachedSite` tests check in every slot that the node has not left.
