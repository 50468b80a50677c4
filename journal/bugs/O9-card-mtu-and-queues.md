# O9: mlx5's MTU is not checked, and too few queues do not name `pool.shards`

**Status:** mended

**Found by** a model that read the DPDK transport of 0.3.0.

**How it showed.** Only on the mock card: a node starts on mlx5 although the kernel's interface has a smaller MTU, and the refusal of a card with too few queues does not say what to change. No real card was at hand.

**Cause.** `live/dpdk/device.cpp` looks for the kernel's interface only under a virtual device, and its message gives only the counts.

**Fix.** The MTU is checked on any interface that the driver names. The refusal names `pool.shards`. Neither has run on a real card.

**Test.** `dpdk.Card.ThatSharesAKernelInterfaceIsHeldToItsMtu` and `WithTooFewQueuesNamesTheKeyThatSetsThem`, on the mock.

**Cost.** None.
