# The turn is the bottleneck

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

**Problem.** A server's protocol is a single-writer state machine. We budgeted the PHY, expecting it to set carriers per core. The simulator was the first to
disagree: 3 servers of 4 cores collapsed at 75 sites with their cores half idle, and 4 servers of 3 cores held 86.

## Where a carrier-slot went at first

`perf` on live servers at 40 sites, 3 servers of 4 cores, in microseconds a carrier-slot. Idle polling is left out.

| part | us |
| --- | --- |
| Decoding, encoding and the rest of the PHY | 8.6 |
| The kernel: sending, receiving and polling | about 5 |
| The turn: parsing, copying, admission, holding | 4.5 |
| The task queue | 1.3 |
| The keyed check | 0.7 |

The PHY takes 4.9 us in its own benchmark. The rest is cold caches, and vCPUs that share a physical core: the same decoder benchmark gave 8.2 to 12.6 us a block
on this machine whether the other cores were idle or spinning, however they spun. **Wrong guess:** that our own polling was slowing the busy cores.

The turn is a quarter of the work but runs on one core at a time, and it moves about 25 kB a carrier-slot between cores.

## Options

Live, 3 s, on a machine where compilers were running, so only large differences count.

| 48 sites | on time, without rig-late slots | PRBs refused | downlink blank |
| --- | --- | --- | --- |
| 3 x 4 cores; any core does a whole round (`paths/whole_rounds.cpp`) | 88.9% | 96% | 12.3% |
| 3 x 4; one core takes the turns and the others read and send | 99.88% | 42% | 0.6% |
| the same, with prefetching, in a quieter 8 s | 99.985% | 1.0% | 0.24% |
| **4 x 3, the same code** | 99.994% | 0.9% | 0.22% |

At 36 sites, 6 x 2 needed 64% more time outside jobs than 3 x 4, since each server pays for its own rounds and peers. 4 x 3 needs 30% more. It is the choice all the same, because of
overload: in a surge that filled the link, 3 x 4 kept 92.8% of slots on time and 4 x 3 kept 99.99%.

At that cost a server with 20 sites had turns over 60% full before any surge. [admission.md](admission.md#packets) has the budget that keeps them from overflowing.

## Taking the bytes out of the turn

| change | what it avoids |
| --- | --- |
| Samples stay in their receive buffers, which the node holds by count. A 16-byte `SampleRun` before each block's messages says what they cover | The standby's parsing and copying, and one of the owner's two trips between cores. Only the tenth of blocks that fail are ever read by the standby |
| Each block has U-plane messages of its own | A job would otherwise parse all of its carrier's. Admission already charged the link for this |
| The encoding job writes whole datagrams, which are sealed and sent where they lie | Two copies in the turn |
| The standby does not read a downlink submission unless it must encode it | A cache miss a block |

Live, 76 sites, in microseconds a carrier-slot, one run each of 5 s. The machine's speed varies by a tenth from run to run.

| | jobs | turn | receiving and sending | all | PRBs refused |
| --- | --- | --- | --- | --- | --- |
| Before, 4 x 3 cores | 6.5 | 3.3 | 4.0 | 13.9 | 9.5% |
| **After the first three** | 6.5 | 1.7 | 4.0 | 12.2 | 0.15% |

We expected half of the saving to come back in the jobs, and it did not show: their own reading of the samples had been a trip between cores too.

## Rounds, again

Paced downlink asked for a round every 35 us, and each round pays about 5 us for each destination. Live, 76 sites on 3 x 4 cores, two runs of 3 s each:

| least and most between rounds, us | all, us a carrier-slot | verdict p50, us |
| --- | --- | --- |
| 35 and 60 | 12.1, 11.8 | 695, 679 |
| 50 and 50 | 11.4, 10.7 | 760, 741 |
| 58 and 58 | 11.0, 10.8 | 807, 798 |
| 85 and 85 | 10.9, 11.1 | 955, 963 |

So the least interval follows the load, from 35 to 52 us: a server with time to spare keeps its latency. Beyond that, late heartbeats cost as much as the packets save.

A turn now hands in datagrams for 30 us at most. In overload, turns of 100 to 400 us had held up every copy, ACK and heartbeat behind a slot's plans. Handing in servers' datagrams first
was not built: a note that a plan is decided would overtake the plan.

Cores also take up to six small jobs at one visit to the queue, fetch their inputs together, and keep a small block's samples in their own memory. At equal turn time, five alternating runs showed jobs 0.2 to 0.35 us cheaper.

## Where a carrier-slot goes now

`perf` with call graphs at 90 sites on 4 x 3 cores, scaled to the 10 us of a run whose [servers keep their caches](keeping-cores.md).

| part | us |
| --- | --- |
| LDPC decoding | 2.8 |
| Estimating and demapping | 0.6 |
| Encoding and mapping | 0.8 |
| Gathering samples and writing datagrams | 0.7 |
| The queue | 0.5 |
| The kernel: sending | 1.3 |
| The kernel: receiving | 1.0 |
| The keyed check | 0.6 |
| The turn | 1.5 |

Blocks of 1 to 4 PRBs at MTU 1500 are the dearest traffic, at about 20 us. Keeping the message writer's state in locals and the fourth change above took 3% off that, and fetching a block's
place in the store while it is decoded 1%. The rest is spread over 14 messages a block, and over each block's plan entry, grant, job, copy, receipt, verdict, release and confirmation.
Their turn costs 4 us, so it fills at 11 sites a server. Smaller servers are the cure: four of three cores did not hold 16 carriers a core, and four of two cores did.

**Wrong guess:** that the first prefetch of the store had no effect. GCC had deleted it, as a function that does nothing.

## Not tried

- A state machine for each core, with shared code-block queues, which removes the limit of about 30 sites a server rather than moving it.
- Kernel bypass. The kernel and the copies that it forces are a quarter of all time, but on loopback there is no network card to bypass it to.
- Leaving the standby's copy of the samples unverified until it is needed: about 0.2 us.
