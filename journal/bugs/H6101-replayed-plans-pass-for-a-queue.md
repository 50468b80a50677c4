# H6101: a server that has just started takes replayed plans for a queue on the link

**Status:** mended

**Found by** `ranpool search`, on seed 92000174.

**How it showed.** The search said "left a site without uplink". One site on a link of 200 Gbit/s had a block of 51 PRBs refused for the link in 21 uplink slots in a row (simulated).

**Cause.** A server and its site rebooted, and the network then repeated the site's plans from 55 ms before. A server tells a replayed plan by the latest plan that it has had, and this one had had none. So each copy counted as a round trip of 55 ms, and the server cut the link's rate 31 times. Under TDD it then won the rate back only in one slot of a period.

That slow return had been mended in [the refused submissions](../refused-submissions.md) when this was traced, and the schedule passed. It still had the 31 cuts, and refused a quarter of its PRBs. Without the replay it refused none.

**Fix.** A round trip that is longer than the server's life began in another life, and is not counted. This needs no agreement between clocks.

**What is left.** The copy of a plan that was sent in this life, and that never arrived, cannot be told from a plan that waited in a queue.

**Test.** `cases.sim-admit-replay-to-a-rebooted-server`.
