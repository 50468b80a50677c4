# Why admission refused on idle cores, and was late in surges

## The problem

At four carriers a core, half of the busy hour's uplink was refused with the cores 47% busy. Three peak cells were refused with the cores 11% busy ([the runs](busy-hour-live.md)).
Yet about 1 in 100 simulated surges under `DDDSU` was late, although [the margin had been widened by tuning](one-demand-test.md#a-wider-margin). A model printed the terms of the test at each answer, and each core's time in each late slot.

`simulation.slowdown: 3` refuses as a Zen 3 does live: 53%, with the cores 50% busy. So most of the tracing was done in the simulator. Work is given in the tables' microseconds, and a Zen 3 takes about 3.5 times as long.

## Why the cores look idle

**The busy hour.** All of the uplink comes in one slot of five. From its first sample, the cores have 1,490 of the period's 2,500 us for it, if a crash is to be survived. They cannot be much over 60% busy.
At four carriers a core, a host is asked for 977 in each uplink slot, of which 403 are packets. The test allowed 1,000, and kept 258 of that for doing the largest block again. That term alone refused a quarter.
It counted the block's packets, which the partner has already handled, and it came on top of the 14% that is kept for errors of estimate. The learnt scale was right, and the sites had their tokens.

Live, after the changes, most refusals come from the margin for a lost partner. In those runs the scale was 3.6 to 3.7, close calls held back 4 to 5%, and 0.3 to 0.4 cores were unbooked. Printing slowed them, so the last two are too high.

**Peak cells.** One site uses two of the four servers, and all of its work must fit one of them after a crash. So 11% of the pool is a third of what the site can have.
Nine refusals in ten came from the test of its one shard, where the downlink's packets took two thirds of the time. Packets were priced by the jobs' scale, and an error there came back only as a mean over all slots.
Blocks were also cut into parts as if their packets fell in the window, and each part then paid for all of the packets again.

## Why surges were late

Of 19 saved schedules, 14 were late at the start. Each cause below was seen in a trace.

| cause | seeds | change |
| --- | --- | --- |
| A host filled its window before its partners' plans had come, up to 200 us later | 51760020, 51780056 | It books half until they have |
| A standby guessed its owner's grants from the last uplink slot, and heard the truth 900 us later. After a slot of refusals it guessed 0 | 62100550, 62100594 | The guess and its two learnt states are deleted. All that was asked counts, up to as much as the host grants itself |
| Each offer was taken off that guess, which had already left it out. The standby then took the offers | 51760309, 62100643 | An offer comes off what was asked |
| A lone first block needs no margin, and 77 blocks that were granted together passed as one | 62100234 | Only one block does |
| A stretched window was shortened but not moved, so it missed the downlink that falls in it | 73100087, 73100292 | It is moved |
| A sudden downlink was tested against a fresh window, and not against the slot that was being decoded | 73100087 | It is tested against both |
| Starved blocks could cross a mark that under TDD is the deadline | 51760278 | Only the slot's first may |
| Late partners hedged each other's blocks, for up to 950 us of work, among their own | 62100594 | Hedges run last |
| Six milliseconds after a crash, a wrong suspicion kept copies back until repair | 51780043, 62100219, 62100568 | [T255](bugs/T255-no-copy-for-a-suspected-spare.md) |

## What each change gains

Simulated, in Mbit/s up a carrier, on one seed of 0.3 s. The busy hour has four carriers a core and a slowdown of 3, and offers 14.9. The peak cells have a slowdown of 2.5, and vary by a tenth with any change.
*Small* is 225 drawn surges on servers of up to six cores, two thirds with `DDDSU`.

| | busy hour | peak cells | small: late | small: uplink |
| --- | --- | --- | --- | --- |
| Before | 11.3 | 39 | 2 | 1 |
| Neither the repeat nor the size of a part counts packets; with the first and fourth mend | 11.6 | 46 | | |
| And packets have a learnt price of their own | 11.8 | 67 | | |
| And the other mends, but for T255 | 11.6 | 67 | 2 | 1.006 |
| And the repeat comes first out of the 14%. **Chosen** | 13.2 | 72 | 2 | 1.013 |
| Instead, 94% of the cores is handed out | 13.1 | 99 | 5 | 1.068 |
| Instead, nothing is kept for the repeat | 13.6 | 70 | 2 | 1.014 |
| Chosen, but a partner's half counts only jobs, as before | 13.2 | 64 | 2 | 0.994 |

Dropping the repeat was no worse here. It stays for blocks that take a large part of a window, which a crash would otherwise lose.

## Surges

Simulated schedules of `search --kinds surges` that break promise 5.

| schedules | before | now |
| --- | --- | --- |
| 500 fresh ones with `DDDSU`, from seed 75100000 | 5 | 2, both among those five |
| 500 more from 73100000, whose five had been traced | 5 | 2, the same |
| 300 fresh ones as they are drawn, from 76100000 | 0 | 0 |
| The 19 saved ones | 14 | 4, of which one is new |

The second and fourth rows are from before retransmissions were priced.

## Live

By turns with bd87079f, on DPDK at true time, on a quiet 32-vCPU AMD EPYC (Zen 3). Each cell has three seeds of 2 s. No run was carried.

| network | version | Mbit/s up a carrier | on time, % | delivery p99, ms |
| --- | --- | --- | --- | --- |
| three carriers a core | before | 14.9, 12.2, 15.4 | 99.69, 99.45, 99.56 | 295, 773, 108 |
| | after | 17.5, 17.2, 16.3 | 99.64, 99.76, 99.80 | 100, 206, 51 |
| four | before | 11.0, 10.6, 10.1 | 99.62, 99.66, 99.64 | 653, 546, 622 |
| | after | 12.4, 11.8, 13.4 | 99.77, 99.50, 99.72 | 413, 452, 364 |
| peak cells | before | 11.6, 11.3, 3.9 | 99.82, 98.92, 98.79 | |
| | after | 39.7, 23.2, 53.8 | **97.72, 98.38, 97.43** | |

So the peak cells were late more often. Their trace showed why: a part that was combined with earlier receptions took 8.4 times its table, and a first transmission 3.5 times. Admission had priced both alike.
A retransmission now pays for each reception. In a simulated second of those cells at a slowdown of 3.2, that moved the last verdict from 1,981 to 1,764 us, for 9% of the uplink.

The finished change was then played by turns with be579079, on three more seeds of 3 s. Both have the faster PHY and keyed check, which the first table lacks.

| network | version | Mbit/s up a carrier | refused, % | on time, % | delivery p99, ms | cores busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| two carriers a core | before | 16.5, 16.7, 16.4 | 4.2, 4.8, 2.3 | 99.88, 99.80, 99.89 | 22, 25, 22 | 29, 28, 28 |
| | after | 16.5, 16.7, 16.4 | 1.8, 4.7, 0.8 | 99.77, 99.91, 99.86 | 21, 25, 21 | 27, 30, 25 |
| three | before | 16.3, 16.0, 17.2 | 39, 43, 38 | 99.69, 99.70, 99.56 | 89, 223, 98 | 42, 42, 41 |
| | after | 16.7, 16.7, 17.4 | 13, 7.2, 21 | 99.86, 99.84, 99.80 | **28, 27**, 40 | 41, 37, 42 |
| four | before | 12.0, 11.6, 13.5 | 50, 48, 46 | 99.72, 99.53, 99.82 | 872, 792, 565 | 46, 46, 46 |
| | after | 13.8, 15.5, 14.5 | 46, 43, 45 | 99.83, 99.81, 99.80 | 455, 167, 484 | 52, 51, 52 |
| peak cells | before | 59, 67, 65 | 51, 51, 51 | 98.09, 98.52, 98.10 | | 11, 11, 11 |
| | after | 81, 86, 54 | 52, 52, 56 | 96.92, 97.85, 97.12 | | 11, 11, 11 |
| | after, with parts of the old size | 66, 71, 53 | 48, 47, 50 | 98.05, 97.16, 98.10 | | 11, 11, 11 |

At three carriers a core, two runs are now within the limits of *carried* for delay, rate, errors and blank slots. Their offered load was not printed. Four is not carried, and UDP was not played.
Every run of the peak cells broke promise 5, and they are late a little more often than before. So the price of retransmissions was not the whole cause. The rest was [traced later](wide-blocks-and-stretched-windows.md#why-peak-cells-are-late).

## Wrong guesses, and what failed

- That the mends would allow 94% again. They do not: see the table.
- Counting all that partners were asked for, with no bound, was played by mistake. In a wide surge each host then waits for the others and nothing is granted: one schedule delivered 386 Mbit/s in place of 1,011.
- That the unbooked time ripples with the pattern, and is highest when the uplink is granted. A mean over whole periods gained nothing. The trace's mean had included the idle end of the run.
- That the three schedules of T255 overflowed a port. Remembering its load for longer cost up to 15% of their uplink, and all three still had late slots.

## What is left

- The head start is taken to be usable in full, though a site with a few wide blocks delivers them at its end (51780165).
- With FDD carriers beside TDD ones on three small servers, packets are most of the work, and two partners together bring more of them than the host's own sites (73100374, and `cases.sim-admit-late-in-a-tdd-surge`).
- A site's packets still have one shard, and the pair's cores bound its decoding. A Zen 3 server of three cores cannot carry three peak cells.
- `sim-admit-half-idle-refuses` went from 42 to 37% refused, and a stadium's cores from 50 to 51% busy. Neither was traced. [T215](bugs/T215-two-core-servers-refuse-after-a-rack.md) is unchanged.
