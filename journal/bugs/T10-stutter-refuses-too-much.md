# T10: a switch that stutters for 14 ms can cost 10% of the next 0.3 s

**Status:** mended

**Found by** a model that played `sim-admit-switch-stutters` on other seeds, for [C5](C5-weakened-tests.md).

**How it showed.** The case allows 7% of PRBs to be refused, and its own seed has 4%. Of seeds 1 to 20, eight were over the limit, with up to 10.6% (simulated).

**Cause.** The governor went on cutting the link's rate in slots in which nothing arrived at all, by the queue that it had last seen. Servers came out of the stutter with as little as 14% of the link, just when the backlog needed it.

**Fix.** A slot in which the link delivered nothing says nothing of its rate, and cuts nothing (`server/admission/link_governor.h`). Grants still stop behind the queue. Seeds 1 to 10 have 2.2 to 5.3% refused, against 3.3 to 15.7%.

**Test.** `cases.sim-admit-switch-stutters-on-any-seed` and `server.GovernedLink.AStutterIsNotTakenForASlowLink`.

**Cost.** None: the cases of a link that falls or dips have the same figures on seven seeds.

**Tried.** No cut in a slot that delivered under half of the most in that queue. It won little more, and up to twice as many slots were late when the link really fell.
