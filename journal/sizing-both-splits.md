# Sizing both splits

**Problem.** `ranpool size` sized only the scenario's `radio.combining`, so a planner never saw what the other would save. No report named its split, or the work that layers move to the sites.

The answer's released fields are still those of the scenario's own split. `splits` has both beside them.

| for the other split | |
| --- | --- |
| A second full search | It would double a search that takes up to 80 CPU-minutes |
| An estimate, against the first split's search | An estimate's link is 5 to 25% low, so the other split would always look better |
| **An estimate of each** | A search makes one anyway, to start from. `--quick` takes about twice as long |

With prices, the lower total is recommended. Without them it is the lower product of cores and link, with the sites' added cores counted in. A tie goes to `pool`, which any 7-2x radio can serve.

The sites' time is from a table in `protocol/site_time.cpp`, and is not measured in the run, since a simulation has no real site. It takes every PRB to have the carrier's most layers in the hardest channel. For the busy hour it gives 6.6 us a carrier-slot, where 5.9 were measured live on a still channel.

When no size holds over UDP, the worst run is played again over DPDK, and `other_limits` names DPDK if that mends it. It did for 40 three-sector sites at `simulation.slowdown: 2`.
