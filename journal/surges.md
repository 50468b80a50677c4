# Surges on a full pool, and their bystanders

**Problem.** A lasting TDD load may use the margins for errors, which is the *sprint*. The prototype ended the sprint at each slot that asked for more than its window, so a host with a heavy site or a backlog never kept it.
A surge with a crash in it refused 60 to 82% of the other sites' attempts, live on 0.7.1. And the searched schedules ended before a sprint was earned, so nothing tested it.

All figures are simulated unless they say otherwise. They are of the busy hour on four servers of two cores, with the prices of 0.7.1, where about nine carriers a core are carried. The live host had 14% of its time stolen meanwhile, and 0.7.1 itself had a third of its slots on time there. So nothing here was measured live. The tables before the search's were made with the prototype's larger sprint.

## What is a surge

A slot is now a surge only if it also asks for four mean deviations more than the host's lasting mean (`cores/usual_demand.h`). Such a slot is rare, so it takes 70% of what was earned, where it took 30%.

| ten carriers a core, three seeds | Mbit/s a carrier | delivery p99, ms |
| --- | --- | --- |
| Over the window, as in the prototype | 14.4, 14.2, 14.8 | 104, 70, 130 |
| Also over the usual first tries | 15.4, 15.3, 15.9 | 74, 40, 70 |
| Also over all that is usually asked (chosen) | 15.4, 15.1, 16.0 | 74, 45, 64 |

A model expected that repeats of refusals had to be left out. They raise the mean as much as they raise a slot, so the simpler sum does as well.

## Who is refused

The scenario has 15 sites. Two go to five times the mean load, and the busiest server dies 0.1 s later. A trace of each answer showed three things.

- The surging sites lose their tokens within 100 ms, and then get almost nothing. So fairness towards them was not the trouble.
- Three servers that keep time for another crash carry about 70% of what four do, which is just the bystanders' load. One survivor was in 12 of the 15 pairs, and nearly all refusals were its own.
- Over half of the bystanders' refusals were small blocks that a credit held back. A few refused wide blocks lowered the credit, and then took all of it when they came again.

| four seeds | bystanders' attempts refused, % | mean |
| --- | --- | --- |
| With the new test for a surge | 7.7, 10.5, 6.2, 5.0 | 7.4 |
| And [even standbys and spares](placement.md#evening-out-by-load) | 6.2, 8.1, 3.6, 3.1 | 5.3 |
| And the credit falls only if over a ninth of the blocks are refused | 4.7, 9.9, 1.9, 2.3 | 4.7 |
| The same with a fifth (chosen) | 4.1, 7.1, 2.3, 1.2 | 3.7 |
| And each site's small blocks go before any wide one (left out) | 4.8, 4.2, 1.8, 1.2 | 3.0 |

The new test for a surge had by itself taken 16 sites from 13.3% to 9.5%, on three seeds. A credit that stays high lets refused wide blocks come again more often. So a saturated pool reports more PRBs as refused: 39% against 32% with a draft of the rule, at the same Mbit/s.
The share counts attempts, and nine in ten are small. The bystanders' wide blocks still wait.

With the new prices and the smaller sprint, 16 sites are 80% of what is carried. On six seeds of `sim-admit-bystanders-through-a-crash`, 3.2, 5.3, 6.5, 8.2, 6.2 and 3.4% are refused, against 21 to 26% in 0.7.1 at that size. No slot is late. **So the aim of 5% is missed** on four seeds of six.

**What lost.** Serving small blocks first (`paths/small_first.patch`) helped one seed of four, gained nothing without the credit's change, and delivered 0.5% less. Letting them skip the wait for the partners' plans changed no figure at all.

**The rewrite of admission** had cut the live refusals to between 21 and 56%. Its parts cannot be played alone, so a model only read it. It deleted the standby's refusal of whole plans, and refused from the bottom of one order. Both keep small blocks from being refused beside wide ones, which is what lowered the credit. That is a guess.

## Searching full pools

`search --kinds full` draws a TDD pool that is filled for 110 to 150 ms, and then a surge of 10 to 80 ms, most often with a crash. It is a kind of its own, outside the default list, so every old seed keeps its meaning. One late slot breaks promise 5 in most of these surges.

The search at once showed that the sprint cost promise 5. After a crash it sold 107% of the cores, and a surge that doubles a few sites cannot be told from a burst. The schedules are the 123 with a crash among seeds 560001000 to 059 and 560003000 to 099. They were played on several commits of one day, the second range with the new prices.

| of the cores, sold after a crash | broke promise 5 | busy hour carried, a core |
| --- | --- | --- |
| 0.7.1, with no sprint | 5 of 123 | not measured |
| 107%, as in the prototype | 15 of 123 | 11: 7% refused, and a p99 of 26 ms |
| 96% | 9 of 123 | Not 11: 26% refused, and 42 ms |
| 93% (chosen) | 7 of 123 | 10: 13% refused, and 25 and 34 ms on two seeds |
| 86%, which is no sprint after a crash | 1 of the second 79 | 9: 9% refused, and 26 ms |
| 107%, but 86% once over 30% of the last slots were full | 1 of the second 79 | 9.5: 10% refused, and 24 ms |

So each carrier a core costs a few broken surges in a hundred, by one to six slots each. The choice is the most that cannot be told from 0.7.1 on this sample. It is not shown to be as safe, and `kCrashSprint = 0` is the setting for that. The last row adds a mechanism, and delivered less than the row above it on the drawn pools. A host that has lost its sprint stays full, and so does not win it back.

**What lost.** The late blocks were all wide, and ended about 100 us late at the survivor. Jobs run cheapest first, so a model blamed the last block's serial part, beside which the other cores idle. Starting that part first in a takeover (`paths/head_start.patch`) left 10 of the first 44 broken, as without it. The cores were simply oversold.

## Two cases that the prototype broke

Both were near their limits in 0.7.1, which fails the first on another seed.

- **`sim-loss-slow-recovery`.** A partner's grants overdrew a one-core server's margin for a crash, for seconds. Its site's kept samples were then granted in one slot of 60. They have no deadline, so they now need only free time. On three seeds the slowest release took 1.3 to 1.5 s in 0.7.1 and 1.2 to 3.1 s in the prototype, and takes 0.76 to 0.80 s.
- **`sim-server-link-falls`.** See [T4](bugs/T4-slow-link-late-again.md).
