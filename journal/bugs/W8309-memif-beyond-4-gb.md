# W8309: a live run on memif carries nothing beyond 4 GB, and blames the pool

**Status:** mended

**Found by** a model that compared 0.8.0 with DPDK's sources.

**How it showed.** At an MTU of 64,000 with 40 shards, no attempt was acknowledged, and 2,378 were refused since no server answered.

**Cause.** By reading, a memif descriptor names its frame by an offset of 32 bits, and nothing limited a server's memory for frames.

**Fix.** `ranpool run` refuses more than 4,096 MB before it starts a node, and names `fronthaul.driver: card`, which plays such a scenario.

**Test.** `launch.RunTest.RefusesMoreFramesThanMemifCanName`.

**Cost.** Some runs a little over that size passed by luck, and are now refused.
