# H44: a start that hears nobody stops the running node, if its host has not rebooted

**Status:** mended

**Found by** a model that retested L48's fix on real processes, with time stretched 10 times. That fix brought it back.

**How it showed.** An upper node was replaced, and the address stayed with the replacement. The old host was connected again, and its node was started twice. It heard nobody, yet the replacement stopped, so the pool had no upper node. With the old host rebooted, or before that fix, the replacement runs on.

**Cause.** L48's fix takes a start that has heard nobody to have no time. But the time outlives the process in `node-state`, so its datagrams are dated, and peers tell the running node that it has been replaced.

**Fix.** A peer listens to a new start only once it has answered, with its [lineage](../lineages.md). One that hears nobody never does.

**Test.** `faults.replaced_upper_node_restarts_and_hears_nobody`.

**Cost.** One round trip for each start and peer, and about 1 ms where the next datagram is a probe.
