# H3800: a site stayed 60 ms ahead of its pool

**Status:** mended

**Found by** a model that [recorded real processes](../record-check.md) for 0.8.0, in one random run. 0.7.1 has the same code.

**How it showed.** A site's host was 60 ms behind for a while, so the site saved a lead of 60 ms. The host's clock was put right, and the site rebooted. It started 60 ms ahead, so as to air no slot twice, and stayed there. No server answered its plans, and it had no uplink and no downlink for the 2.6 s of air time that were left. Its `clock_unset` was 0 and its `clock_offset_seconds` was 2 us. No block was lost.

**Cause.** A site goes back more than `kFar`, which is 60 ms, only after its servers have been that far behind for ten rounds. But where its host is near its servers, it steps to the host's time. Here the host was 60.000002 ms behind the site, and the servers 2 us less. So the step was refused as too far, and no round was counted. The trap was as wide as the host's clock was behind the servers', up to 20 ms.

**Fix.** The rounds are counted if either is that far behind.

**Test.** `protocol.Clocks/SiteAhead.*`. Without the fix the site stays ahead with its host 2 us, 300 us and 15 ms behind its servers.
