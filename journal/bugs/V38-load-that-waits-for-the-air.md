# V38: the traffic's own queue is held against the pool

**Status:** mended

**Found by** a model that sized a town's network under TDD.

**How it showed.** "Not held: only 93.5% of the uplink load was played", with nothing refused or missed. `size` found no size.

**Cause.** The first guess was a low draw, but the checker already drew the devices' own arrivals. Bursts arrive in every slot and leave in one of five, so they wait for the air. The checker let a carrier off 25 slots of that at most, and knew nothing of arrivals that a full device drops.

**Fix.** The checker sends the arrivals over an ideal carrier: one block a user and slot, after the retransmissions of blocks that failed to decode. Repeats of refused and missed blocks take none of its air. See [the decision](../offered-load.md).

**Test.** `verdicts.Load.*`.

**Cost.** After a restart a node drew other arrivals than the checker, which is [V62](V62-restarted-node-draws-other-arrivals.md).
