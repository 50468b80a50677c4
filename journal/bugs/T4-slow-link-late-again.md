# T4: after a lasting fall of the link's rate, every burst is late again

**Status:** open: the slots that were granted before the fall could show are late, which no pool could help. If the downlink queues first, a few later ones are late too

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** On a link that had fallen from 25 Gbit/s to 2.5, each burst had 151 to 355 late slots. The fall itself makes about 360 late.

**Cause.** `server/admission/link_governor.h` raised the rate in every slot without a queue, whether or not traffic had tried it, so a lull brought back the stated rate. At the fall, the slots that were granted before a queue could be seen are late, and so are those behind them.

**Fix.** Once a queue of over a slot has shown the link's rate, the rate rises only in slots in which the host refuses something for want of link, or once the link has delivered 15% more than it did behind the queue.

**Why the fall has no fix.** In the test the link falls from 10 Gbit/s to 1 at slot 200. Slots 199 to 202 were granted before any datagram could show it. They have about 750 kB of samples, and the link carries 440 kB by the last one's deadline.
90 carrier-slots of those four are late, and promise 5 allows 30 in the whole run. Only a pool that never used more of a link than it might fall to could do better. The plans of the next ten slots wait in the same queue, and are never answered (320 late).
The last 68 come 10 ms after the fall, when the rate, which is cut by steps, overshoots once.

**Test.** `cases.sim-server-link-stays-slow` and `server.GovernedLink.ALullDoesNotPassForARecovery`. For the fall itself, see below.

**Cost.** If the link recovers in a lull, the next burst is partly refused for its first slots.

**Tried.** A ceiling on the rate, just above what the link had delivered, was rejected on paper. Only the uplink is measured, so after a stall a pool with little uplink would have shed its downlink for good.
Steps twice as large behind a long queue, against the overshoot, helped on four seeds of seven. A link that dipped for 5 ms then had up to 33% refused, against 3%.

**In 0.7.1.** A site refuses an unanswered attempt at its slot's end, and a link that was found slow is granted what it delivered. See [the design](../bounds-at-the-sender.md).
On eight seeds, the slots with an attempt that waited for its deadline fell from between 261 and 868 to between 52 and 94 (simulated). Each such attempt was granted, most often in slots 199 to 203. Under a lighter load the queue starts later.

Slot 199's samples are the first to leave after the fall, as slot 200 starts. The plans of slots 199 to 202 have left by then. That of slot 203 leaves a slot later, before a server has had a whole slot of slow round trips, and one slow packet may be a stall.
So `cases.sim-server-link-falls-on-time`, which allows 30 late slots, cannot pass, and stays marked. Reports count unanswered plans as late too, so it has 98.0% on time. `sim.Seeds/LinkFalls.OnlySlotsThatWereGrantedBeforeItCouldShowAreLate` holds the missed attempts of 16 seeds within five slots each. It plays 30 ms after the fall. Seed 3 had a wider span in an earlier form of the test, which ran far longer. That was not traced. `ru.Latch.NothingIsSentWithoutAGrantFromThePairInTime` has the site's part.

**Later slots.** With the fall at slot 40, six of 40 seeds were late again. [Three causes](../refusing-less.md#the-link) are mended.

- A ceiling of a third above the rate queued over two slots before the governor heard of it. One larger slot now shows a recovery instead.
- A long queue that shrank before the rate was known did not count as a slow link.
- Behind the downlink's queue the uplink delivers less than it could, so its true rate passed for a recovery. A small rise now counts only over three steady slots.

Three of 150 seeds are still late again. In one that was traced, an uplink that was steady but not full passed for full. The round trip does not say which way its queue stands. `sim.LinkFall.NoLaterSlotIsLateThoughTheDownlinkQueuedFirst` is marked.

**After 0.7.1.** Two more causes are mended (simulated).

- A queue that grows fast lets no round trip through for a slot, so a fifth slot was granted. One slow trip now counts if the slot before had none. On 12 seeds the fall made 312 slots late on average, against 376.
- Short queues never lowered the rate, which crept to 1.6 times the link's until a burst was late. On a link that is known to be slow, any queue now takes the rate back to 1.15 times what it delivered. The case's seed has 396 late slots against 520, and 9.5% of its downlink blank against 12.5%.

The tests are `server.GovernedLink.OneSlowTripIsAQueueOnlyAfterASlotWithNone` and `cases.sim-server-link-falls`.
