# What the fixes of 0.5.0 and 0.6.0 cost at true time

## 0.6.0

b594965, on a quiet 32-vCPU Zen 3 virtual machine, on seeds from 991, each played once. 0.5.0 was not played beside it, so the rows below are no fair comparison.

| | |
| --- | --- |
| `ladder.py --small` on DPDK, from 8 carriers a core, by turns with 0.3.0 | both carried 12, and neither held 8 |
| `crashes.yaml`, three runs | all kept the five promises. 99.65 to 99.84% on time with the rig's late slots, 5.1 to 5.9% blank, 35 of 150 takeovers over 300 us, and 676 at most |
| a surge and a crash on 36 sites, UDP | two runs kept the five promises, with 99.4% of PRBs refused, 20% blank, and 34 of 37 soft buffers kept |
| the same on DPDK | one run of two kept them, with 98% refused, takeovers of 323 and 357 us, and 35 of 37 soft buffers kept |

Two more runs of the surge ended with exit 3, and gave no verdict. Their cause was not looked at; in 0.5.0 it was an overflow of the history ([V31](bugs/V31-overflowed-history-accuses.md)).

## 0.5.0, with the fixes of T14, and all but the last of T2

Both versions by turns on a quiet 32-vCPU AMD virtual machine, on seeds 881 to 883, each played once. The later one is 15895ce. Shares on time count the rig's late slots.

| `ranpool run` | | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| `capacity.yaml`, DPDK, 30 Gbit/s, 3 s, 24 sites | PRBs refused, % | 0 to 0.03 | 0 to 0.01 |
| with 36 sites | PRBs refused, % | 0.1 to 4.2 | 0.1 to 9.4 |
| with 48 sites | PRBs refused, % | 41 to 85 | 3 to 92 |
| | downlink blank, % | 0.28 to 0.46 | 0.18 to 0.47 |
| `crashes.yaml` | runs that kept all five promises | 3 | 3 |
| | on time, % | 99.77 to 99.87 | 99.85 to 99.87 |
| | downlink blank, % | 6.2 to 6.5 | 4.6 to 5.9 |
| | takeovers over 300 us, of 150; the longest | 31; 427 | 18; 339 |
| a surge and a crash on 36 sites, UDP | runs that kept all five promises | 2 | 3 |
| | on time, % | 99.74 to 99.85 | 99.77 to 99.89 |
| | reassigned in, us | 203 to 260 | 259 to 416 |
| | soft buffers kept | 52 of 56 | 61 of 64 |
| the same on DPDK | runs that kept all five promises | 3 | 3 |
| | on time, % | 99.83 to 99.97 | 99.38 to 99.96 |
| | reassigned in, us | 261 to 329 | 271 to 327 |
| | soft buffers kept | 39 of 40 | 56 of 60 |

All 18 runs of `capacity.yaml` kept the five promises. Three plays cannot show that the surge on UDP is better than below.

## Before them

A ladder of four two-core servers on DPDK carried 8 carriers a core, against 0.3.0's 10, and failed by blank downlink ([T14](bugs/T14-small-servers-shed-downlink.md)).

Both versions by turns on a quiet 32-vCPU AMD virtual machine, on seeds 771 to 773, each played once. The later one is c8214b0. Shares on time leave the rig's late slots out, unless they say "all".

| `ranpool run` | | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| `capacity.yaml`, DPDK, 24 sites, 3 s | us a carrier-slot | 27.3 to 28.2 | 27.5 to 28.3 |
| the same with 42 sites | PRBs refused, % | 8 to 85 | 51 to 87 |
| | downlink blank, % | 0.2 to 0.4 | 0.4 to 0.7 |
| `crashes.yaml` | runs that kept all five promises | 3 | 3 |
| | on time, %; all | 99.95 to 99.96; 99.72 to 99.87 | 99.94 to 99.95; 99.80 to 99.86 |
| | PRBs refused, % | 91 to 93 | 92 |
| | downlink blank, % | 6.3 to 7.1 | 21.7 to 22.8 |
| | takeovers over 300 us, of 150 | 22 | 41 |
| a surge and a crash on 36 sites, UDP | runs that kept all five promises | 1 | 1 |
| | reassigned in, us | 265 to 288 | 286 to 326 |
| | soft buffers kept | 40 of 55 | 51 of 67 |
| the same on DPDK | runs that kept all five promises | 3 | 2 |
| | reassigned in, us | 274 to 406 | 305 to 327 |
| | soft buffers kept | all 66 | all 49 |

The later version also counts a refusal that comes after its slot as late ([T8](bugs/T8-late-refusal.md)).

One of its UDP runs of the surge, on seed 772, read false for every promise, as a report then did when a history overflowed its buffer ([V31](bugs/V31-overflowed-history-accuses.md)). So that seed was played 24 times more. One run did the same, with exit 3 and 674,237 events lost.
The other 23 kept promises 1 to 4, and 7 kept promise 5. They were 99.82 to 99.95% on time, and 10 lost soft buffers, 44 of 61 at worst. 0.4.0 was not played so often.
