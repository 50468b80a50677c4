# Admitting against cores

**Problem.** A block must be refused 1.5 ms before its samples exist, and if it is admitted it must be on time even when a partner then
dies. Recent averages cannot do this: the first slot of a surge looks like any other.

## The model

Each admitted block's cost goes in its slot's bucket at once, from a cost table scaled by what such jobs have lately cost. Admission plays
the buckets forward at the rate of the free cores, and grants a block if the backlog would be done in half of the time between the last
sample and the last useful result.

| share of that time | fault search, simulated |
| --- | --- |
| **50%** | no late slot in 8,000 schedules |
| 60% | one schedule with a late slot in the same 8,000; live refusals at 48 sites were no lower (0.52% against 0.35%, one run each) |

## What the model missed

Each of these was found as late slots, most by the fault search's random overloads.

| missed | how it showed | now |
| --- | --- | --- |
| Hedges | Core-bound stadium: 189,000 hedges for 433,000 blocks and 98.8% on time. Late work was repeated by partners, which made them late | Hedges on lateness get only what the next slot can spare, and a hedge for a partner that speaks again is withdrawn: 99.997% |
| A block's packets | Servers of 2 cores were late in a surge's first slots, before the measured overhead had risen | Counted with the block |
| The downlink's surge | The same | A rise counts at once |
| The turn | Servers with hundreds of cores: 20 to 50% on time with the cores idle | A second budget, in [the-turn.md](the-turn.md) |
| One code block runs on one core | With 1.5 ms a code block, blocks were admitted and missed for ever | Refused |
| The cost of refusing | Live, after one stall, every user had a retry waiting. Plans of 130 blocks filled the turn, grants came late, and nothing was acknowledged for seconds | The site asks only for a few more blocks than it was last granted |

Late schedules fell from about 8% of those with a core overload, to 8 in 6,000 schedules, to 2, and then to none in 10,000. Fresh seeds found 8
more in 20,000, all at small MTUs, until datagrams and the downlink were counted in the turn's budget.

**The site's limit, twice.** It first applied whenever blocks went ungranted, so a site with no pool at all reported refusals that nobody had made.
It now follows only explicit refusals and late grants. Its floor was 12 blocks, and at 54 sites refusing those took a quarter of each server's turns, which kept the
pool in overload for over a second after the surge had ended. It is now 4.

## Large blocks

A second checker found blocks refused for seconds in a pool that was 20% busy. A block that needs most of the window fits only into an empty queue, and
smaller ones never let it empty. The first rule, to lend it the slack when the server is idle, never fired. Now nothing more is granted in a slot in which such a block
has waited and does not fit. With 4 cores and 100 us a code block, where one block had waited 2.9 s, the whole offered load is now carried. A block that cannot fit on one server is still refused for good. Giving such a block all of the slack after 128 refusals
freed the stuck users of a 1-core server, but made 0.14% of slots late on 2 cores, so it was taken out again: the promise comes first.

## Still open

Four of 10,000 fresh schedules are late in the first slots of a surge, at small MTUs. The server is standby for a site that surges in the same slot, and the estimate
assumes that it stands by for only as much as it owns. Starting each surge at 60% of the turn's budget cured one of the four and was dropped. Counting the partner's granted bytes is the likely fix.

## Sharing between servers

| option | cost |
| --- | --- |
| The standby advertises spare time, and the owner spends it | Five owners spend the same spare time, on news that is a slot old |
| **The owner offers what it has no room for, and the standby decides and answers the site** | One more hop, only under overload |

Only the second was built. The radio unit follows the first answer for each block, so the two need not agree.
