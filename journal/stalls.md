# A stall costs only the slots that it covers

**Problem.** In a noisy hour, a pool that had carried five carriers a core refused half of its uplink. Admission learns from times, and a stall is a long time. A model traced what it had learnt, live and with stalls in the simulator. Figures are for the busy hour on 4 servers of 2 cores.

**The first guess was the prices, and it was wrong.** With each core stalling for 3 ms 20 times a second, the jobs' scale went from 2.27 to 2.30, and the unbooked time from 0.05 cores to 0.06. Both were already clamped. Two governors did the harm.

## Close calls

Each result in the last 15% of its window held back more of the cores, up to 30%. Those stalls held back 11% in the mean. At 4.5 a core, refusals went from 13% to 33%, and the slots on time from 99.53% only to 99.55%.

| a close call counts if | simulated, 5 a core, with those stalls | live |
| --- | --- | --- |
| Always, as before | 15.8 Mbit/s a carrier, p99 88 ms, 99.63% on time | |
| The last uplink slot had one too | 17.0, 44 ms, 99.25% | The late slots were mostly lone ones, whose jobs ran 1.3 times as long as expected. Less load does save those |
| That, or its jobs ran over 1.1 times as long, leaving out any that stood still (chosen) | 16.8, 53 ms, 99.32% | With equalised layers, 458 and 451 Mbit/s against 418 and 482, which is within that host's noise |

The simulated rows are one seed each, and had the [fuller sprint](margins.md#what-lost), which was then dropped. A job *stood still* if it took twice its estimate and 200 us more.

There is a price. In a full pool, holding cores back did save some of the slots beside a stall. But no rule keeps promise 5 on a host that stalls for 6% of the time, and at 10 stalls of 1 ms or 50 of 0.6 ms, ignoring them all kept 99.97%.

## The link's rate

A live trace showed one server with half of its usual window for over a second, and with less than all of it at the end of the run. Its sites' threads were often behind, which reads as a queue on the link. So the governor had taken the link to be as slow as what it then delivered.

Such a link regained its rate only while it refused blocks. But a slow link also costs the cores, since the widest block then arrives up to a slot later and no samples are hurried. The cores refused first, so the link never did, and the state lasted.
Now the cores' refusals ask for more of the link too.

| 10 ms of delays of up to 2 ms, in a simulated run of 0.5 s, three seeds | PRBs refused | delivery p99, ms |
| --- | --- | --- |
| before | 40, 42, 41% | 116, 113, 154 |
| now | 17, 18, 21% | 46, 56, 60 |

**What stays.** The way back from a thousandth of the rate still takes about 140 ms. Under TDD the governor falls that low when the downlink makes the queue, since the uplink then delivers only plans.
