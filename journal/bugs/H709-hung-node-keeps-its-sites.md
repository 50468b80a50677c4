# H709: an upper node that could not sync kept its sites

**Status:** mended

**Found by** a model that reviewed the design.

**How it showed.** By reading: the node was heard, so nobody took its sites, and nothing was confirmed.

**Cause.** Only silence began a takeover.

**Fix.** A node gives up a site whose read, replay or sync has stood still for 3 s, if another node is there and the store answers. [The design](../failing-with-a-site.md) has the times.

**Test.** `Heirs.ASiteWhoseSyncHangsGoesToAnotherNode`. `Heirs.AnApplicationThatIsSlowOnEveryNodeGetsDone` guards against passing it round for ever.

**Cost.** A restore that takes over 3 s on every node is begun on each of them before one gets done.
