# T1704: a server grants its first slots on a guess of its speed

**Status:** mended

**Found by** a model that played `live-admit-surge-and-crash` at true time.

**How it showed.** All ten runs broke promise 5, five of them on 0.7.0. Each had 150 to 268 slots late for `server_stall`, however often its host stalled. In further runs, nearly all such slots lay in the first 9 ms, and almost none in a surge.

**Cause.** A server took itself to be as fast as the cost tables until its first jobs had ended, and by then it had granted four slots. That host took 2.3 to 3.5 times as long. The same guess came back after a pause with no jobs.

**Fix.** A server with cores of its own hands out a quarter of them, and more in step with the jobs that it has lately measured. A slot's worth of one core's jobs gives it all.

**Test.** `cores.Meter.NeverHandsOutMoreThanASlowHostCanDoThoughNoJobHasShownItsSpeed`.

**Options.** Each ran six times by turns, at true time on a quiet 32-vCPU AMD EPYC, with four servers of two cores. The counts are ranges of attempts in the first 40 slots.

| First share | Slots of jobs until all | Missed with 36 sites | Refused with 8 sites, of 890 |
| --- | --- | --- | --- |
| All, as before | | 48 to 392 | 0 to 17 |
| A half | 1 | 17 to 52 | 0 to 14 |
| A third | 1 | 0 to 27 | 0 to 8 |
| A quarter, which was chosen | 1 | 0 to 19 | 3 to 24 |
| A quarter | 4 | 0 to 6 | 124 to 507 |
| An eighth | 2 | 0 | 496 to 732 |

A simulated host runs at the tables' speed, so it starts with all. Timing a reference job at the start was not tried, since it would not show what cold packets cost.

**Cost.** The refusals in the table.
