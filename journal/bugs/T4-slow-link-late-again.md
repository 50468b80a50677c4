# T4: after a lasting fall of the link's rate, every burst is late again

**Status:** open: later bursts are on time, but the fall itself still makes slots late

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** On a link that had fallen from 25 Gbit/s to 2.5, each burst had 151 to 355 late slots. The fall itself makes about 360 late.

**Cause.** `server/admission/link_governor.h` raised the rate in every slot without a queue, whether or not traffic had tried it, so a lull brought back the stated rate. At the fall, the slots that were granted before a queue could be seen are late, and so are those behind them.

**Fix.** Once a queue of over a slot has shown the link's rate, the rate rises only in slots in which the host refuses something for want of link, or once the link has delivered 15% more than it did behind the queue. The fall itself has no fix: a grant cannot be taken back.

**Test.** `cases.sim-server-link-stays-slow` and `server.GovernedLink.ALullDoesNotPassForARecovery`. For the fall itself, `sim-server-link-falls-on-time` is marked as open, with 98.8% on time (simulated).

**Cost.** If the link recovers in a lull, the next burst is partly refused for its first slots.

**Tried.** A ceiling on the rate, just above what the link had delivered, was rejected on paper. Only the uplink is measured, so after a stall a pool with little uplink would have shed its downlink for good.
