# T4: after a lasting fall of the link's rate, every burst is late again

**Status:** open: later bursts are on time. No pool could keep promise 5 through the fall itself, but this one is late for longer than it must be

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** On a link that had fallen from 25 Gbit/s to 2.5, each burst had 151 to 355 late slots. The fall itself makes about 360 late.

**Cause.** `server/admission/link_governor.h` raised the rate in every slot without a queue, whether or not traffic had tried it, so a lull brought back the stated rate. At the fall, the slots that were granted before a queue could be seen are late, and so are those behind them.

**Fix.** Once a queue of over a slot has shown the link's rate, the rate rises only in slots in which the host refuses something for want of link, or once the link has delivered 15% more than it did behind the queue.

**Why the fall has no fix.** In the test the link falls from 10 Gbit/s to 1 at slot 200. Slots 199 to 202 were granted before any datagram could show it. They have about 750 kB of samples, and the link carries 440 kB by the last one's deadline.
90 carrier-slots of those four are late, and promise 5 allows 30 in the whole run. Only a pool that never used more of a link than it might fall to could do better. The plans of the next ten slots wait in the same queue, and are never answered (320 late).
The last 68 come 10 ms after the fall, when the rate, which is cut by steps, overshoots once.

**Test.** `cases.sim-server-link-stays-slow` and `server.GovernedLink.ALullDoesNotPassForARecovery`. For the fall itself, `sim-server-link-falls-on-time` is marked as open, with 98.4% on time (simulated).

**Cost.** If the link recovers in a lull, the next burst is partly refused for its first slots.

**Tried.** A ceiling on the rate, just above what the link had delivered, was rejected on paper. Only the uplink is measured, so after a stall a pool with little uplink would have shed its downlink for good.
Steps twice as large behind a long queue, against the overshoot, helped on four seeds of seven. A link that dipped for 5 ms then had up to 33% refused, against 3%.
