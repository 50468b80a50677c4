# One command for the prices

**Problem.** Admission, the simulator and `ranpool size` had about 50 costs in five files. Each was fitted by hand, on hosts that are gone. Admission learns one scale for all jobs, so it needs the right proportions, and those change with every gain in speed. The terms for equalised layers were guesses.

**Decision.** The tables stay as they were in 0.7.1, and define the *reference server*. `src/base/prices.cpp` has eleven factors, each the cost of one kind of work against that release. `bench/prices/fit.py` writes them.

| option | why not, or what it gave |
| --- | --- |
| Measure nanoseconds on the host at hand | The reference server would change with each fit, and with it every simulated figure |
| Ratios to a fixed kernel | A kernel runs from the cache, and most of a server's time outside the PHY is misses. Not built |
| Least squares for each term of the tables | It needs a benchmark inside each stage, and the stages were being rewritten. Not built |
| Duels with 0.7.1, with a workload for each factor (chosen) | Both builds share one CPU, so a loaded host will do. Two fits of nearly the same build differed by at most 4% in a ratio of jobs |

**The simulator's factors are not the measured ratios.** It sees some savings by itself, such as fewer datagrams and rounds, and would count those twice. So the command moves each factor until the two builds' simulators differ as their real servers did.
That once made a block dearer than in 0.7.1, to make up for its cheaper samples. Admission counts no datagrams, so it has its own factor for a block, as measured.

The workloads run with no admission. With it, a slow host refused up to all of the old build's blocks, which then cost nothing.

## What it does not see

- The duel has one core and no driver. So it misses what crosses between cores, and the kernel's part of UDP keeps its old cost.
- It says nothing of the shares of the estimate, the demapper and the decoder within a block.
- A host with other vectors gives other ratios. Admission's own scale takes up the mean of that.
