# H54: swamped one-core servers can leave a site's uplink unserved for 40 ms

**Status:** open

**Found by** the search (`--kinds disasters --seed 6301517`), in 1 of 6,000 schedules. 0.4.0 fails that seed too.

**How it showed.** Thirteen one-core servers of half the usual speed refuse 88% of their uplink. In a surge of 40 ms one site has no block acknowledged, and is served again after it (simulated).

**Cause.** Not traced. Packets take nearly all of these cores, so a server's rate is at its floor, and it grants little but starved blocks. By reading, a site is owed one of those in up to 64 slots, which is most of the 40 ms.

**Fix.** None was tried. [H47](H47-swamped-server-starves-downlink.md) mended the downlink of the same schedule.

**Test.** `search.Search.SwampedServersServeEverySite`, which is marked. Whether it shows changes with small changes of timing.
