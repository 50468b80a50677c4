# H60: on a thin link, a short surge stops the uplink for good

**Status:** mended

**Found by** a model that retested admission on real processes. A fix of [T2](T2-late-in-surges.md) brought it in, and no release had it.

**How it showed.** Eight sites shared 0.1 Gbit/s. After a surge of 10 ms nearly every attempt was refused, and 160 to 169 users were stuck, in 2 plays of 2.

**Cause.** A plan of up to 16 entries was never cut. Once each site had that many blocks waiting, the plans alone booked the whole link, so nothing was granted and they never got shorter.

**Fix.** A plan is spared only up to a quarter of what its site's share of the link leaves.

**Test.** `cases.sim-admit-thin-link-short-plans`, which left 143 users stuck without the fix.

**Cost.** On such a link, a site's wide blocks can again keep its small ones out of a cut plan.
