# H84: a DPDK node stays deaf after its virtual function is reset

**Status:** mended in 0.7.0

**Found by** a model that mocked the reset on AF_PACKET. No card was at hand.

**How it showed.** The node received nothing more, and did not exit. Its frames were also on any NUMA node.

**Cause.** DPDK tells of a reset by an event, and the port is dead until it is set up anew. Nobody listened.

**Fix.** A reset, a removal or a failed recovery makes the node exit with 3, for systemd to start it again. A reset in place was not built: every shard would have to stop polling first, and a restart is a path that is already tested. Frames, queues and rings are on the card's NUMA node, or on another with a word in the log.

**Test.** `dpdk.Card.*`, on the mock. The machine had one NUMA node.

**Cost.** A reset costs a restart.
