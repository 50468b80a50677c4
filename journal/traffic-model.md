# Making the traffic what the scenario says

Carriers per core means nothing if the rig offers less than the stated load, or an easier channel. Three plain readings of
the model would have been wrong by a wide margin. All figures here are from the rig alone, with attempts passing or failing
by the link curve.

## The choice of MCS

MCSs are about 1 dB apart. First-try errors against a target of 10%, for users from 5 to 25 dB
(`bench_cell --benchmark_filter=McsRule`, which keeps all three rules):

| rule | mean | least and most for one user |
| --- | --- | --- |
| the highest MCS within the target | 4.4% | 0.3% to 8.3% |
| the MCS nearest the target | 8.3% | 0.9% to 14% |
| a draw between those two neighbours (chosen) | 10.0% | 9.9% to 10.2% |

The first would have halved the retransmissions. The second is right on average, but a few heavy users carry most of a small
network's traffic. An outer loop that learns from NACKs was not built: it would adapt a fade away, and hide a bad receiver.

## Widening

At -3 dB with only small blocks, widening them to hold the check made the offered load 1.24 times the stated one. Each
carrier now keeps count of the PRBs added and thins later small arrivals by as many: 1.001 times.

## The start of a surge

Raising the arrival rate lets bursts build up over their mean length, which gives admission 4 ms of warning. Adding the
bursts that would already be open does not. New blocks' share of the PRBs, over 960 carriers that go to a load of 1:

| slot of the surge | 0 | 1 | 4 | 8 | 40 | 380 |
| --- | --- | --- | --- | --- | --- | --- |
| rate only | 0.31 | 0.38 | 0.54 | 0.62 | 0.81 | 0.90 |
| with open bursts (chosen) | 0.72 | 0.74 | 0.77 | 0.73 | 0.82 | 0.90 |

Demand is a whole carrier on average from slot 0. What is sent starts lower because demand is uneven and the excess waits,
and ends at 0.90 because retransmissions take the rest.

## Result

6 sites, default traffic, 30 s, seeds 101 to 110: offered load 0.98 to 1.04 times the stated one, and first-try errors
9.6% to 9.9%. The load's spread is the bursts' own, so shorter or smaller runs stray further.

## TDD

A load could be a share of all slots or of its direction's slots. It is of all slots, so that a pattern changes when data
moves and not how much, and a comparison of sizes shows the pattern's cost alone.
