# An estimate in seconds

**Problem.** `ranpool size` on 240 sites was stopped after 51 minutes, with nothing saved. A planner asks the question many times, with other loads and servers.

| option | |
| --- | --- |
| A formula: the mean and variance of the work, against a share of the cores | not built. It would copy some twenty constants of admission, and be wrong after the next change of one |
| Simulate a tenth of the sites, and scale up | not built. A tenth of the sites has other bursts and another spare, and those are what pooling changes |
| **Put drawn blocks to the real admission code** | chosen. `ShardCores`, `TrunkAdmission` and `SubmissionLimit` need no packets and no clock, so the estimate follows them and the cost tables |

The estimate is a `Player` for the same search, so the margin, the ports, the limits and the JSON are written once.

**The tables price under half of the work.** For 24 default sites on UDP, the simulator's servers were busy for 2.7 cores on 3 x 2 and for 4.2 on 3 x 12. Decoding and encoding were 0.95 of that each time.
The rest is packets, plans, heartbeats and polling, and it grows with idle cores. No table has that figure, so each estimate simulates up to 24 of the network's own sites for 40 ms: once on a guess, and again on the cores that the first search found.
With the pool's figure, the boxes of those sites came to 24 cores where the full search had 36. A box shares its heartbeats with nobody, so it has a simulation of its own. That gave 26, which is still low.

**I took the link for arithmetic.** The cores were right at the first try. The answer's link, in Gbit/s, was not:

| the link's model | 12 sites, DDDSU | 24 sites, FDD | 12 mixed sites | 16 busy sites, FDD |
| --- | --- | --- | --- | --- |
| Bytes against the longest window | 9.53 | 11.9 | 27.6 | 26.2 |
| The real `Stretcher` for the whole pool | 13.5 | 11.9 | 37.3 | 26.2 |
| Each server's real admission, and one dealer | 17.4 | 10.8 | 42.5 | 24.6 |
| **The same, and refused blocks come again** | 17.4 | 11.1 | 42.0 | 25.3 |
| The full search | 23.5 | 13.3 | 44.3 | 29.8 |

Windows are stretched only as far as they were lately needed, so a sudden burst meets a short one however fast the link is. For a few TDD sites, the first row is under half of the last.
So a pool that stretched sooner might need a far slower link. That was not tried.

What is left of the gap was not traced. Credits are not modelled: in one simulated run, one block that the link refused was followed by 45 that the site held back. In three runs of eight, the fourth uplink slot of the run had a refusal, which suggests the start.
No factor was fitted to close the gap.

**Starting the search there.** The first version also made its "plenty" half as large again as the estimate. Where no size holds, that raised the largest pool that is tried, and a fault test ran out of time on a loaded machine. The search now only skips the steps below the estimate.
I expected the search to get faster, and on small networks it did not: 193 CPU-seconds against 169 for 12 TDD sites, and 496 against 294 for 24 FDD sites, one run each on a loaded machine. The final runs and their growth take most of the time, and luck decides how often they grow.
For a surge on 12 sites, the steps before them fell from 25 to 8.

**Going on after a stop** needs no saved state of the search. It is deterministic, so a log of the runs' results is enough.

## The exact rules in 0.7.0

### The estimate

`--quick` prints the same JSON, with `mode` set to `estimated`. It makes the same search with dry runs:

1. It draws the blocks that the sites would send, and prices each as a server does. Of a long scenario it takes the part in which surges and the trace ask for the most.
2. It simulates up to 24 of the sites for 40 ms, to learn what the servers spend beyond those prices.
3. It puts the blocks to the pool's own admission code, with one server or rack gone from the start. No packet is sent, and no block is decoded.

It leaves out the moment of the crash, stalls, credits, and all events but surges. So it tends to be low, most of all for the link of a few TDD sites. The full search starts from it.

### Results

Kestrel's search was stopped after 80 CPU-minutes. It had rejected four sizes, from 5 x 12 cores up, two of them for refusals on the link. `region` takes 16 CPU-minutes.

These two are **estimates** that no full search has confirmed. They took 13 and 21 CPU-seconds, or 12 and 11 s with six jobs on a loaded Intel Emerald Rapids.

| network | options | estimate | boxes' cores | gain | without the spare |
| --- | --- | --- | --- | --- | --- |
| `kestrel` | `--quick` | 5 x 11 cores, 70 Gbit/s | 276 | 5.0 | 6.3 |
| 240 made-up sites like those of `mixed`, whose worst hour has 80% of their peaks | `--quick --server-cores 16` | 8 x 16 cores, 324 Gbit/s | 388 | 3.0 | 3.5 |

Many of those sites need just about one core, so the gain is fragile: before admission counted what partners may grant, the same pools had gains of 4.6 and 2.1. The checks below were made then.
Each held in one simulated run of 0.2 s on another seed, with its busiest server killed. But Kestrel's is below the sizes that its stopped search rejected. On smaller networks, with `--seconds 0.2`, and `--runs 20` for the search:

| network | estimate | full search |
| --- | --- | --- |
| 12 sites, DDDSU | 3 x 4 cores, 17.4 Gbit/s | 4 x 2, 23.1 |
| 24 sites | 3 x 4, 11.1 | 3 x 5, 14.5 |
| 48 sites on DPDK | 3 x 4, 19.8 | 3 x 4, 20.8 |
| 16 sites on DPDK, 15% up and 30% down | 3 x 5, 25.3 | 4 x 4, 29.8 |
| 12 mixed sites, all at their peaks | 3 x 5, 42.0 | 3 x 5, 44.3 |
| 24 mixed sites on DPDK, all at their peaks | 3 x 5, 58.5 | 4 x 4, 67.8 |
| 30 sites of three 20 MHz carriers, three racks | 3 x 4, 7.09 | 3 x 4, 8.29 |

So the estimate's link was 5 to 25% low. The cores of its boxes were from 28% low to 11% high.

The gain is mostly that a box has at least one whole core. So it is large for many quiet sites, and small for few or busy ones, where the spare server takes most of it.

On 0.3.0, the answers for five networks, `region` among them, each held for 1 s on 19 or 20 of 20 other seeds, losing each server or rack in turn.

## The first full searches

At 11136f96, with six jobs on a loaded Intel Emerald Rapids. Each took under 18 minutes, and held in 20 of 20 final runs.

| network | answer | boxes' cores | gain | CPU-minutes | GB |
| --- | --- | --- | --- | --- | --- |
| `kestrel` | 5 x 13 cores, 75.5 Gbit/s | 432 | 6.6 | 75 | 14 |
| The 240 mixed sites | 9 x 16 cores, 357 Gbit/s | 476 | 3.3 | 81 | 25 |

The estimates' pools were within 16%. Their boxes were 36% and 18% low, so the guess that Kestrel's gain is under 3.4 was wrong.

These gains count the servers alone. [With every host](sizing-every-host.md) they are 2.2 and at most 1.8.
