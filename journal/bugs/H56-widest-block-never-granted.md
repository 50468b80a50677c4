# H56: a block within `most_block_prbs` is refused for ever on an idle pool

**Status:** mended

**Found by** a model that tested the core on real processes, with time stretched.

**How it showed.** On a link of 1 Gbit/s, with a deadline of 1,000 us or with 110 km of fibre, the widest block that the FAPI end accepted was never granted. 63 acknowledged blocks waited behind it. There was no fault.

**Cause.** `most_block_prbs` allowed a slot of the link whatever the deadline. The dealer lends only to a block that crosses the link within 92% of W, and W was under 360 us.

**Fix.** `most_block_prbs` allows the lesser of a slot and 90% of W, on the shared link and on the site's own.

**Test.** `cases.sim-admit-thin-link-short-deadline`, which left 8 users stuck.

**Cost.** Where W is under 556 us and a link is thin, a MAC makes narrower blocks. The FAPI end refuses wider PDUs with their cause.
