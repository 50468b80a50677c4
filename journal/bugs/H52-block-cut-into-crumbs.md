# H52: a wide block is cut into single code blocks, and takes seconds

**Status:** mended

**Found by** the search (`--kinds surges --seed 5100092`). A model traced it.

**How it showed.** On one-core servers with four antennas and an MTU of 1280, 16 users were still stuck 2 s after a surge of 9 ms (simulated).

**Cause.** A part had what was left of the largest block after the block's packets. Those alone were more, at 244 us, so each attempt sent 430 kB to decode one code block of 5 us.

**Fix.** A part is at least half as much work as the block's packets (`UplinkAdmission::measure`).

**Test.** `cases.sim-admit-packets-outweigh-decoding`.

**Cost.** Such an attempt takes its core up to half as long again. None was late on seven seeds.

**Tried.** On those seeds the run took about 14,500 attempts before, 4,700 with a quarter, 2,800 with half, and 1,600 with as much as the packets. Half leaves more of the deadline.
