# Sizes that can be defended

**Problem.** `ranpool size` bisected on one run of the scenario as it stood. For the tutorial's 30 carriers and 0.1 s it said "No size held" on three seeds
of ten, and 3 to 9 cores on the others.

I expected bursts to be the cause, and they were only half of it. With a link ten times too fast, 6 runs of 60 still failed: a crash refused 12 to 20 blocks for
want of link bytes, and in so short a run one large block is over 0.1% of all PRBs. So a search could never tell "too small" from "unlucky". Admission now keeps
bytes back for that, and the same 60 runs all hold.

| option, on that network | link found, Gbit/s | |
| --- | --- | --- |
| Runs of 0.2 s, 32 a step, seven in eight must hold | 18.2, after 11 rounds of growth, and still 2 failures in 60 | single refusals decide every run |
| Runs of 1 s, 16 a step, seven in eight | 12.8, 10.9 and 9.9 on three seeds | the tail is flat, so a high quantile of 16 runs is noisy |
| **Runs of 1 s, three in four**, then margin and final runs | 9.0 and 9.5 | also with the change to admission |
| The same seeds whatever the scenario's | not built | it would repeat exactly, and only hide the doubt |

The search only has to land near the answer, so it uses a steep part of the curve. The guarantee comes from the final runs, which are fresh each time the
size grows: reusing the ones that failed would fit the size to them. Trying again until a set passes still flatters the stated confidence a little, which
is why the answers were also played on seeds from outside.

**What limits a size is found by experiment,** by replaying a failed run with plenty of one thing. The servers' counters of refusals by cause were the first idea, but they
called the refusals above "link", and they know nothing of a site's own link or of late slots.

**Cores are searched as one number,** those left after the loss, and turned into servers afterwards. The old search took cores from each server first, and ended at
many small ones. The margin is added before rounding up to whole servers of a type, or a network that needs a tenth of the least pool would get a fourth server.

**The boxes get the benefit of the doubt:** no margin, no spare, no fibre, and a standby whose cores are not counted. Rounding a margin up to whole cores would have
doubled most of them, and the gain with it.

**Still wrong.** One network's link came out 23% apart on two seeds. Its margin of cores had rounded to nothing, and an unlimited link also mended each failed run, so the link
grew five times before the cores did. Trying a link only a third faster first should tell the two apart, but was not measured.

## The answers on other seeds

All simulated, with LDPC and the default margin. Five small networks were each sized from two seeds. Each answer was then played for 1 s on 20 other seeds, losing each server or rack in turn.

| network | servers x cores, both times | Gbit/s | held, of 20 | boxes' cores |
| --- | --- | --- | --- | --- |
| [The tutorial's](../docs/tutorial.md#4-your-own-network) | 4 x 2 | 9.01 and 9.51 | 20 and 20 | 10 |
| 12 sites, DDDSU | 3 x 5 | 28.1 and 28.4 | 19 and 20 | 15 and 16 |
| 24 sites, three racks | 3 x 4 | 16.7 and 15.7 | 20 and 20 | 24 |
| 8 sites, small blocks only, MTU 1500 | 4 x 1 | 4.37 and 5.38 | 20 and 20 | 8 |
| 30 sites of three 20 MHz carriers, 15% up and 30% down, `--server-cores 4` | 3 x 4 | 9.01 and 9.21 | 20 and 20 | 30 |

## Ports, and refusals judged together

For `scenarios/region.yaml` with 16-core servers, `size` asked for 144 cores where 32 carry it. Under DDDSU a site's whole uplink comes in one slot of five, and filled the servers' ports. More servers bring more ports, so "more cores"
did mend each failed run, and the experiment that names the limit was fooled. The port is now a figure of its own, searched with the servers that are to be bought, and tried before cores when a final run fails.

The other half was that one refused block of 14,002 fails a run of 0.2 s.

| the final runs must | |
| --- | --- |
| each hold | the rarest burst decides, and hardware is added until a set is lucky |
| have a mean within a twentieth of the limit | by Markov's inequality 19 runs of 20 then hold, but three single blocks in 60 runs still fail it. Not built |
| **have a mean within a fifth,** with no run counting for over four times the limit | 56 to 60 of 60 held by themselves, and the page says how many |

At 3815377, before the new admission, four small networks were each sized from two seeds, and each answer played for 1 s on 20 other seeds, losing each server or rack in turn. All simulated.

| network | servers x cores | Gbit/s | held, of 20 |
| --- | --- | --- | --- |
| The tutorial's | 4 x 2 and 3 x 4 | 9.08 and 8.8 | 20 and 19 |
| 12 sites, DDDSU | 3 x 4, twice | 27.4 and 27.1 | 20 and 20 |
| 24 sites, three racks | 3 x 3, twice | 13.8 and 14.2 | 20 and 19 |
| 8 sites, small blocks only, MTU 1500 | 3 x 1, twice | 4.01 and 4.05 | 20 and 20 |

The links now repeat within 4%, where one was 23% apart. The tutorial's cores do not: 6 or 7 after the loss round to 8 or 12 in all.

**Large servers.** With the lock gone, `bench server` at 37c3aa1 took 12.6, 15.1 and 17.4 us a carrier-slot on 4, 16 and 24 cores, and held 25.5, 23.5 and 19.8 carriers a core: one live run each. `size` takes the worse of the two
slopes, as a straight line, which beyond 24 cores is a guess. A job's memory follows its streams and not only its carriers: the region's took 720 MB each where 100 were budgeted.

**Still chasing.** Kestrel's final runs of 0.1 s refused 0.051%, 0.021% and 0.032% at three growing sizes, mostly for the link, and the search was still growing when it was stopped. I take that for what a crash costs at any size, but did not confirm it. Once
a size has grown, two fifths of the limit now do. It then ended at 5 x 10, where 23 of 24 runs held by themselves.

At 5073d1d, with the new admission, each network was sized from one more seed. Repeats were not measured again, nor was Kestrel with the default runs or on 32 cores.

| network | servers x cores | Gbit/s | held, of 20 |
| --- | --- | --- | --- |
| The tutorial's | 4 x 2 | 8.2 | 19 |
| 12 sites, DDDSU | 3 x 4 | 26.3 | 20 |
| 24 sites, three racks | 3 x 4 | 13.4 | 20 |
| 8 sites, small blocks only | 3 x 2 | 4.02 | 20 |
| `region`, 16-core servers | 3 x 16 | 101 | 20 |

Those 20 runs are of `sized.yaml`, which leaves out the charge for large servers, so the region's were easier than its final runs, of which 59 in 60 held.

## Two copies of the uplink

**Problem.** `size` charged the link one copy, as the switch emulator and multicast do. Plain `configure --no-switch` sends two, so its answer was half of what such a network needs.

| option | |
| --- | --- |
| Always charge two | `sized.yaml` would be played by `run`, which copies, on twice the link that it needs |
| An option | whoever does not know of the difference still gets half |
| Double the figure | the switch's queue and the sites' links do not double with it |
| **Give both, and play the second** | chosen. On `inventory.yaml` with 20 runs it is 15.5 Gbit/s beside 7.75, and takes 104 s in place of 84 |

The second starts from twice the link, and is not bisected. So it is too large where the downlink decides the link.

## The gains of 0.6.0, and the estimates

| Network | Options | Answer | Boxes' cores | Gain | Without the spare |
| --- | --- | --- | --- | --- | --- |
| `region`, on 0.6.0 | `--server-cores 16` | 3 x 16 cores, 104 Gbit/s, ports of 200. Of 60 runs, 57 held | 53 | **1.1** | 1.7 |
| `kestrel`, on 0.6.0 | `--runs 24 --seconds 0.1` | Over 6 x 12 cores or 85 Gbit/s. It was stopped after 80 CPU-minutes | 243, on 0.3.0 | **under 3.4** | |
| `kestrel`, estimated | `--quick` | 5 x 11 cores, 70 Gbit/s | 276 | 5.0 | 6.3 |
| 240 sites like those of `mixed`, estimated | `--quick --server-cores 16` | 8 x 16 cores, 324 Gbit/s | 388 | 3.0 | 3.5 |

These gains count the servers alone, and are smaller [with every host](sizing-every-host.md). No full search has confirmed the two estimates. Kestrel's is below sizes that its stopped search rejected. Their gains are also fragile, because many sites need just about one core: an earlier build gave 4.6 and 2.1.

## The exact rules in 0.7.0

Each run has its own seed and loses a different server, before any event or row of a trace. Three runs in seven lose it within a surge instead, or at a row of the trace, drawn by its PRBs. That loss replaces the scenario's own lasting kill.
Several such kills are exit 2, as is another event on a server that a pool of three lacks, unless `--keep-servers` is given.
Refusals and blank slots are judged over all of a step's runs together, against the limits of `held`.
Cores and link are bisected apart, then come the margin and the ports. The final runs must stay within a fifth of those limits, and 19 of 20 hold by themselves (also of those that crash in a surge or trace), or whatever brings them there grows. If nothing does, they must stay within the limits themselves.
The progress lines call the larger sizes that it tries `much more`, and that last step `no reserve`. Each step stops as soon as its size cannot hold.

The simulator's costs are one machine's, and `size` adds 1.8% for each core of a server above four. UDP is priced with no bundles, as on a real network, and `sized.yaml` keeps both. Play `sized.yaml` live before you buy.
