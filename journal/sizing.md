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
is why the answers were also played on seeds from outside ([Sizing](../docs/sizing.md#results)).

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
