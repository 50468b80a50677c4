# What was offered to the pool

`held` needs 95% of the load to be played. A pool that refused, missed and blanked nothing failed that ([V38](bugs/V38-load-that-waits-for-the-air.md)), since the devices' bursts waited for the air.

## Options

| option | why not, or why |
| --- | --- |
| Let a carrier off more than 25 slots | Any allowance also hides that much of what a pool holds back. Not built |
| Take the devices' own count of what they offered | It falls when the pool refuses, and hides the rig's own faults, such as [V36](bugs/V36-short-deadline-cuts-the-rigs-downlink.md). Not built |
| Send the drawn arrivals over an ideal carrier | Chosen. It has no allowance to tune, and shares only the draw with the devices |

The ideal carrier loses air only to retransmissions of blocks that were decoded and failed. A weak decoder gains nothing by that, since first-try errors have their own limit.
A carrier whose mean load cannot fit its air keeps the allowance of 25 slots, and a trace gets none, or such a scenario would be held with much of its load unplayed.

## Numbers

The uplink's `played_share`, simulated for 0.3 s, one run each. All but the first have two sites on three servers of 16 cores, unless they say otherwise.

| run | PRBs refused | 0.6.0 | now |
| --- | --- | --- | --- |
| a town of 24 sites under `DDDSU` | 0 | 0.935 | 1.000 |
| `DDDSU`, load 0.1, bursts of 30 slots; seeds 1 to 3 | 0 | 0.956, 0.752, 1.000 | 1.000 each |
| load 0.4, bursts of 200 slots; seeds 1 to 3 | 0 | 0.975, 0.977, 1.000 | 1.000 each |
| load 1 | 0 | 0.957 | 0.950 |
| load 0.3, one HARQ process | 0 | 0.996 | 0.990 |
| load 0.3, site links of 0.5 Gbit/s | 93% | 0.224 | 0.223 |
| load 0.4, four sites on servers of one core | 71% | 0.667 | 0.659 |
| load 0.3, a fade of 20 dB | 9% | 0.197 | 0.269 |

Where the pool holds load back, the share is a little lower than it was. It is higher only where the air is the limit.
