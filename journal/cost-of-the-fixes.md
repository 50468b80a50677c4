# What the fixes of 0.4.0 cost together

Each bug's own cost is in [its entry](bugs). This compares 16f391b with the fixes, live at true time on DPDK over memif, by turns on a 32-vCPU AMD EPYC virtual machine that ran nothing else and was slow. Five runs each, as median and range.

```sh
ranpool run scenarios/capacity.yaml --set fronthaul.transport=dpdk --set sites=24 --set fronthaul.gbps=20 --set duration_s=3 --out runs/cost
```

| | 16f391b | with the fixes |
| --- | --- | --- |
| 24 sites: busy time a carrier-slot, us | 31.3 (29.6 to 31.9) | 29.5 (28.6 to 31.2) |
| 24 sites: PRBs refused, % | 0.42 (0.08 to 0.52) | 0.21 (0.13 to 0.25) |
| 48 sites: PRBs refused, % | 93 (91 to 97) | 95 (89 to 96) |
| 48 sites: runs that broke a promise or could not be judged | 1 | 0 |

The ranges overlap, so no cost shows. At 48 sites both builds are far past this host's limit. No ladder was played, and the default transport was not compared.

Simulating `kestrel-x10.yaml` for 0.04 s on one thread takes 192 s and 18.5 GB, against 139 s and 8.7 GB (one run each, on a busy machine). The causes are in [O18](bugs/O18-census-adds-every-site.md). Beside CI's other stages that passed the 300 s after which `scenarios.kestrel-x10` was killed, so it now has 900 s and starts first. What it plays and asserts is the same.

## The first fixes of 0.7.1

26f9aae6 and a035330f ran by turns, four times each, on an otherwise idle AMD EPYC virtual machine with AVX2. Its speed jumped between runs by up to a factor of two, so the ranges are wide. The commands were `bench_phy --benchmark_filter='^uplink/(all|small|edge)/'` and `bench/duel/duel.py scenarios/busy-hour.yaml BUILD --set sites=4 --passes 3`. Times are in microseconds, as the median and the range.

| work | a035330f | 26f9aae6 |
| --- | --- | --- |
| Receiving a block, `all` | 17.2 (16.5 to 18.2) | 18.6 (9.2 to 18.6) |
| The same, `small` | 4.9 (3.5 to 5.7) | 6.3 (3.5 to 6.4) |
| The same, `edge` | 7.6 (5.1 to 9.1) | 10.3 (10.2 to 10.3) |
| A server's carrier-slot | 51.3 (50.5 to 55.1) | 40.0 (31.2 to 41.5) |
| The same, outside its jobs | 19.4 (19.1 to 21.1) | 19.4 (12.4 to 20.0) |

In the runs at the host's usual speed, the receiver takes 11% to 14% longer for random blocks. [The check for shifted blocks](shifted-blocks.md) was expected to cost those nothing, so that was a wrong guess. The new guards cost nothing that shows outside the jobs. No fix was meant to shorten the jobs, and that fall is not traced, so it is not claimed as a gain.

In both commits, `uplink/small/portable` and `uplink/edge/portable` stopped with "a block did not decode". The benchmark recorded its blocks on one instruction set, and demanded the same passes of another. It now records them on each.

## The bounds on load, the lease and the breaks of 0.7.1

6dc3556c and a035330f ran by turns, five times each, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Its host was starved. The command was `ranpool bench server --cores 4 --sites-per-core 6`, which stretches time about twice. Each figure is the median and the range.

| | a035330f | 6dc3556c |
| --- | --- | --- |
| Carriers a core | 13.2 (12.4 to 15.6) | 11.2 (11.1 to 12.4) |
| A carrier-slot, us | 27.5 (24.2 to 29.2) | 27.5 (26.9 to 29.1) |
| The same, outside its jobs | 10.7 (10.5 to 11.1) | 11.5 (11.2 to 12.7) |

The work costs about the same, so the fall is most likely [the time that is kept for the downlink](bounds-at-the-sender.md).

Two pools were also played at true time in each turn: 36 sites with a surge and a crash, and `small` with 24 sites. The output kept only three runs of 6dc3556c, and none of a035330f, so they compare nothing. `doctor` saw 56 to 60 stalls of over 300 us a second on each core, and the longest were 190 to 334 ms. All six kept promises 1 to 4, and broke promise 5.

| | on time, % | without the rig's lateness, % | PRBs refused, % | blank, % |
| --- | --- | --- | --- | --- |
| Surge and crash | 1.4, 3.1, 4.7 | 47, 94, 85 | 49, 41, 57 | 99.8, 99.4, 98.6 |
| `small` | 6.2, 12.7, 8.3 | 89, 97, 84 | 49, 50, 48 | 100, 100, 100 |

## The same two pools on a quiet host

293dc20d and a035330f ran by turns, five times each, at true time on a 32-vCPU AMD EPYC virtual machine. Each cell lists all five runs in order. `small` had 24 sites and a link of 10 Gbit/s, and ran for 3 s. All 20 runs kept promises 1 to 4.

| | a035330f | 293dc20d |
| --- | --- | --- |
| `doctor`: stalls of over 300 us a second on a core | 1.9, 1.1, 1.1, 0.7, 0.4 | 0.4, 2.4, 0.6, 0.3, 0.5 |
| `doctor`: the longest, ms | 4.8, 8.4, 4.7, 6.1, 5.9 | 11.3, 11.1, 8.4, 8.4, 2.9 |
| Surge and crash: on time, % | 99.39, 98.85, 99.39, 99.28, 99.44 | 99.52, 98.73, 99.51, 99.56, 99.51 |
| The same without the rig's lateness | 99.57, 99.54, 99.45, 99.52, 99.64 | 99.64, 99.65, 99.53, 99.56, 99.51 |
| Its ACKs, thousands | 68, 56, 57, 72, 86 | 59, 56, 73, 60, 63 |
| Its blank downlink, % | 6.5, 10.6, 3.8, 6.1, 11.8 | 4.2, 6.2, 4.3, 2.2, 3.1 |
| Its takeover, us | 276, 271, 254, 256, 373 | 356, 237, 256, 283, 269 |
| `small`: on time, % | 99.99, 99.89, 100.00, 99.99, 100.00 | 99.94, 99.86, 99.94, 99.97, 99.98 |
| Its ACKs, thousands | 377, 343, 398, 381, 403 | 352, 284, 395, 334, 379 |
| Its blank downlink, % | 2.4, 15.8, 14.5, 5.2, 8.3 | 16.3, 13.3, 1.5, 11.7, 29.3 |

`small` kept promise 5 in all ten runs. Its one upper node's thread was 83% to 100% busy, and the report blames most of its blank slots on the rig, since that thread also plays the application. It has twice the sites that the manual gives one upper node.

The other pool broke promise 5 in all ten, by about the same amount however noisy the host was. That had always been put down to its surges and its crash, which was a wrong guess. It was late [in its first slots](bugs/T1704-first-slots-are-granted-on-a-guess.md).

### After that fix

cf94a75c and a035330f then ran in the same way, on a noisier host of the same kind. Again all 20 runs kept promises 1 to 4, and `small` always kept promise 5.

| | a035330f | cf94a75c |
| --- | --- | --- |
| `doctor`: stalls of over 300 us a second on a core | 4.6, 3.4, 0.5, 1.0, 1.4 | 5.1, 2.6, 2.3, 1.2, 2.5 |
| `doctor`: the longest, ms | 8.9, 4.0, 2.7, 10.2, 4.7 | 3.4, 7.1, 5.8, 11.5, 5.0 |
| Surge and crash: runs that kept promise 5 | none | the last |
| On time, % | 95.07, 98.69, 99.50, 99.18, 99.34 | 98.89, 97.93, 99.07, 99.89, 99.94 |
| The same without the rig's lateness | 99.07, 99.27, 99.52, 99.24, 99.56 | 99.70, 99.85, 99.75, 99.90, 99.96 |
| Slots late for `server_stall` | 356, 291, 324, 308, 185 | 51, 35, 31, 19, 23 |
| Its ACKs, thousands | 40, 50, 83, 57, 59 | 34, 38, 39, 49, 78 |
| Its blank downlink, % | 13.3, 12.8, 5.7, 3.7, 5.5 | 19.2, 17.4, 17.9, 14.9, 7.0 |
| Its takeover, us | 193, 262, 183, 281, 273 | 233, 302, 248, 264, 267 |
| `small`: on time, % | 99.61, 99.95, 99.97, 99.97, 99.96 | 99.97, 99.87, 99.96, 99.87, 99.98 |
| Its ACKs, thousands | 277, 326, 276, 395, 395 | 282, 281, 299, 257, 230 |
| Its blank downlink, % | 66, 82, 97, 13, 7 | 18, 19, 33, 45, 77 |
| `bench server`: carriers a core | 19.8, 24.1, 21.5, 24.5, 27.0 | 19.8, 21.5, 20.2, 21.5, 19.8 |
| Its carrier-slot, us | 17.5, 14.8, 17.1, 14.7, 14.2 | 16.0, 15.1, 16.7, 15.3, 16.1 |

The late slots that are left were not traced, and stay under [T2](bugs/T2-late-in-surges.md). The first pool, which is offered several times what it can carry, now left more of its downlink blank. Its host was noisier in three of those turns, so that is not pinned on a fix.

## The fixes of 0.8.1

They add four bytes to each `Confirm`, a message to some plans after a pair has changed, and a few checks for each block at the site. The busy hour was played live at true time on DPDK, by turns with 0.8.0 and on the same seeds, on an idle virtual machine of 32 AMD EPYC CPUs. The host's stalls were not measured.

| In three turns | 0.8.0 | 0.8.1, at a85f7a8b |
| --- | --- | --- |
| Carriers a core that were carried, of 2 to 5 | 4, 3, 4 | 4, 4, 4 |
| Microseconds a carrier-slot, at three a core | 57.6, 57.5, 53.4 | 58.1, 58.0, 53.6 |
| The same at four a core | 53.9, 62.2, 53.8 | 55.6, 55.6, 53.7 |
| Slots on time at four a core, leaving nothing out | 99.85, 99.37, 99.68% | 99.91, 99.52, 99.92% |

The difference is smaller than that between turns. No fix was timed by itself.
