# What the fixes of 0.5.0 cost at true time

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
