# The rig in the busy hour

## The problem

Under `DDDSU` all sites make their samples for the same slot, and their threads were thought to end the capacity ladder. The aim was to feed 48 sites of `busy-hour.yaml` at true time. It was not met.

In a stretched run of three sites on a loaded Xeon, `perf` gave the site threads' time as 16% noise, 14% channel, at least 9% compression, 5% the third copy and 2% digests. Start-up and sleeping are in the total.

## Changes

| change | by itself |
| --- | --- |
| One layer on a still channel is added to each antenna's noise in 16-bit integers. Several antennas used to take the fading channel's path | The channel took 76 to 123 `perf` samples against 367 to 413, in three simulated runs by turns with the real decoder. First tries failed 9.1% against 9.0 to 9.1% |
| The launcher shares threads out by the uplink's burst, 2.5 times its mean under `DDDSU` | not measured alone |
| A simulated radio gives way between blocks, and not only between carriers | not measured alone |

All three together against a90b1574: live at true time on DPDK, on 32 vCPUs of an AMD EPYC, in three runs of one second by turns, with one seed and 12 pool cores. No run was held. Three of twelve broke promise 5 before, and two after.

| network | rig-late slots before | after | downlink blank before | after | PRBs refused, either | busiest thread of the rig, after |
| --- | --- | --- | --- | --- | --- | --- |
| busy hour, 24 sites | 0.84 to 1.52% | 0.57 to 0.75% | 1.4 to 3.5% | 1.3 to 2.0% | 59 to 63% | an upper node, 66 to 68% |
| busy hour, 48 sites | 0.37 to 0.55% | 0.40 to 0.69% | 69 to 91% | 72 to 87% | 68 to 71% | an upper node, 100% |
| three peak cells | 2 to 3 slots | 1 to 2 slots | 7 to 48% | 7 to 47% | 86 to 98% | the upper node, 51 to 72% |
| six sites of mixed TDD and FDD | 0.16 to 0.38% | 0.12 to 0.29% | 1.0 to 3.0% | 1.2 to 1.8% | 5 to 20% | a site, 36 to 40% |

Only the rig-late share at 24 sites moved by more than its range.

## Wrong guesses

At 48 sites it is an upper node that fills, with 16 sites each, and no site thread. But most of the uplink was refused, so these runs do not show what the site threads could feed. The upper nodes have not been profiled at true time.

A price for each byte through the DPDK switch was written and taken out unmeasured, because the switch hands on a packet from the wire without copying it.
