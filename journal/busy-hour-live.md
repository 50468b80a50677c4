# The busy hour, live

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

## The problem

The new admission, the credits and the sample windows were built on simulated figures. The aim was four carriers a core on `busy-hour.yaml`, live. It was not met.

## What the runs show

- 881661f1 carries two carriers a core on DPDK, narrowly, and 0.6.0 none. Three were not played. The two earlier commits carried none and one, on other machines and seeds, so the runs do not say how much of that step is the host's.
- At four, the two earlier commits deliver 1.2 to 1.7 times the uplink of 0.6.0, and blank under 0.5% of the downlink against 7 to 9%.
- On real UDP packets neither carries any, and those two commits broke promise 5 in all nine runs. Every such break here has over 1% of slots rig-late; without those, at least 99.94% were on time in every run. A likely cause is that [a radio no longer works ahead](bugs/W175-samples-before-they-exist.md). That was not measured alone.
- Peak cells are refused for cores while the cores are 10 to 12% busy. The cause was [traced later](idle-cores-and-late-surges.md).
- The operator's sites had 2 to 3% refused before the wider margin and 12 to 21% after. Those were separate machines and seeds, so the margin's own cost is not known.
- Promises 1 to 4 held in every run that gave a report.

Compare the versions by what they deliver. 0.6.0 counts each repeat of a refusal, and a block that a credit holds back counts once.

## Every run

Runs last 3 s (the demo 5), on fresh seeds. UDP means `--no-bundles`. [Carried](../docs/performance.md#carriers-a-core) also needs 15 Mbit/s up a carrier, or 9 in the small pool.

Each cell has three runs, in the order of their seeds. They were played by turns at true time on a 32-vCPU AMD EPYC (Zen 3, no AVX-512).

### a3ce871e against 0.6.0

| transport, carriers a core | version | carried | promise 5 | Mbit/s up a carrier | refused, % | blank, % | on time, % | rig-late, % | cores busy, % | us a carrier-slot | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| DPDK, 1 | 0.6.0 | no, no, no | yes, no, yes | 17.8, 18.7, 17.4 | 10.5, 15.2, 11.2 | 6.14, 8.49, 4.39 | 99.54, 98.85, 99.90 | 0.46, 1.15, 0.10 | 16, 18, 16 | 82, 91, 82 | 32, 46, 34 |
| DPDK, 1 | new | no, no, yes | no, yes, yes | 17.8, 18.9, 17.4 | 8.3, 0.04, 0 | 1.71, 0.32, 0.18 | 96.49, 99.21, 99.58 | 3.51, 0.79, 0.42 | 18, 18, 15 | 89, 89, 75 | 52, 30.2, 25 |
| DPDK, 2 | 0.6.0 | no, no, no | yes, yes, yes | 16.0, 14.9, 16.2 | 66, 62, 54 | 11.53, 7.96, 7.55 | 99.86, 99.93, 99.91 | 0.14, 0.07, 0.09 | 32, 31, 31 | 80, 78, 78 | 559, 406, 269 |
| DPDK, 2 | new | no, no, yes | no, yes, yes | 16.0, 15.9, 17.0 | 31, 18, 4.0 | 2.72, 0.40, 0.40 | 95.01, 99.28, 99.39 | 4.99, 0.72, 0.61 | 33, 33, 30 | 83, 82, 75 | 220, 42, 24 |
| DPDK, 4 | 0.6.0 | no, no, no | yes, yes, yes | 7.3, 8.9, 8.2 | 88, 85, 86 | 7.65, 6.98, 9.10 | 99.90, 99.91, 99.94 | 0.10, 0.09, 0.06 | 43, 42, 42 | 54, 52, 52 | 1721, 1536, 1665 |
| DPDK, 4 | new | no, no, no | yes, yes, yes | 9.7, 10.7, 12.7 | 54, 53, 50 | 0.38, 0.43, 0.41 | 99.14, 99.06, 99.36 | 0.86, 0.94, 0.64 | 48, 48, 47 | 61, 60, 59 | 1283, 1268, 539 |
| DPDK, 6 | 0.6.0 | no, no, no | yes, yes, yes | 5.0, 4.1, 4.0 | 92, 93, 93 | 13.40, 11.36, 12.26 | 99.89, 99.32, 99.93 | 0.11, 0.68, 0.07 | 47, 49, 49 | 39, 41, 41 | 2085, 2188, 2262 |
| DPDK, 6 | new | no, no, no | yes, no, yes | 6.7, 6.7, 7.2 | 60, 59, 55 | 0.45, 0.59, 0.55 | 99.35, 98.92, 99.36 | 0.64, 1.07, 0.64 | 57, 56, 55 | 48, 47, 46 | 1766, 1671, 1614 |
| UDP, 1 | 0.6.0 | no, no, no | no, no, no | 14.8, 18.1, 17.2 | 59, 38, 40 | 16.40, 14.14, 17.66 | 98.79, 98.39, 98.08 | 1.21, 1.61, 1.92 | 29, 28, 28 | 144, 142, 142 | 1014, 114, 129 |
| UDP, 1 | new | no, no, no | no, no, no | 14.5, 15.8, 16.5 | 25, 22, 17 | 2.16, 1.75, 0.65 | 84.89, 82.00, 88.84 | 15.11, 18.00, 11.16 | 32, 31, 28 | 158, 156, 142 | 510, 245, 106 |
| UDP, 2 | 0.6.0 | no, no, no | yes, yes, yes | 11.0, 11.8, 13.0 | 81, 78, 76 | 13.39, 13.66, 13.60 | 99.80, 99.57, 99.77 | 0.20, 0.43, 0.23 | 45, 44, 45 | 113, 110, 111 | 1422, 1266, 1084 |
| UDP, 2 | new | no, no, no | no, no, no | 10.1, 12.8, 15.2 | 54, 50, 44 | 0.29, 0.51, 0.65 | 97.52, 93.68, 93.41 | 2.48, 6.32, 6.59 | 52, 50, 48 | 131, 126, 121 | 1246, 680, 337 |

### 92bd742a against 0.6.0

This has the faster rig and the wider margin of the cores. The host took 6 to 9 CPU seconds from the first round of each and from the second of 0.6.0, and under 0.5 from the rest. "Small" is `capacity.yaml` on DPDK and 4 servers of 2 cores. At 16, two runs of 0.6.0 ended with status 3, whose cause was not kept.

| transport, carriers a core | version | carried | promise 5 | Mbit/s up a carrier | refused, % | blank, % | on time, % | rig-late, % | cores busy, % | us a carrier-slot | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| DPDK, 1 | 0.6.0 | no, no, no | no, yes, yes | 17.0, 17.7, 15.8 | 42, 37, 12 | 16.60, 15.51, 5.64 | 97.39, 99.39, 99.73 | 2.61, 0.61, 0.27 | 22, 21, 18 | 112, 104, 89 | 107, 70, 27 |
| DPDK, 1 | new | no, yes, yes | no, yes, yes | 17.5, 17.8, 15.8 | 21, 1.2, 0 | 1.46, 0.10, 0.07 | 96.42, 99.61, 99.89 | 3.58, 0.39, 0.11 | 25, 20, 15 | 124, 100, 75 | 53, 20, 20 |
| DPDK, 2 | 0.6.0 | no, no, no | yes, yes, yes | 11.5, 14.6, 15.0 | 79, 69, 63 | 9.47, 10.58, 7.50 | 99.37, 99.79, 99.88 | 0.63, 0.21, 0.12 | 36, 33, 32 | 89, 82, 81 | 1163, 657, 501 |
| DPDK, 2 | new | no, no, no | no, yes, yes | 15.9, 16.4, 16.2 | 38, 33, 17 | 1.25, 0.15, 0.50 | 98.63, 99.54, 99.34 | 1.37, 0.46, 0.66 | 37, 36, 32 | 91, 91, 79 | 195, 67, 38 |
| DPDK, 4 | 0.6.0 | no, no, no | no, yes, yes | 6.0, 6.9, 7.4 | 90, 88, 88 | 8.45, 8.00, 7.79 | 97.75, 99.52, 99.92 | 2.25, 0.48, 0.08 | 46, 44, 44 | 57, 55, 55 | 1971, 1830, 1717 |
| DPDK, 4 | new | no, no, no | yes, yes, yes | 9.9, 8.9, 10.7 | 54, 55, 54 | 0.14, 0.14, 0.18 | 99.66, 99.62, 99.82 | 0.34, 0.38, 0.18 | 47, 47, 47 | 59, 59, 59 | 1109, 1349, 1203 |
| UDP, 1 | 0.6.0 | no, no, no | no, no, no | 12.3, 8.2, 15.2 | 71, 85, 42 | 12.52, 15.82, 19.04 | 97.95, 97.63, 94.49 | 2.05, 2.37, 5.51 | 29, 31, 28 | 144, 154, 142 | 1383, 1679, 163 |
| UDP, 1 | new | no, no, no | no, no, no | 12.9, 16.5, 15.7 | 46, 44, 20 | 0.40, 0.30, 0.39 | 96.12, 96.66, 97.19 | 3.88, 3.34, 2.81 | 40, 36, 29 | 202, 182, 144 | 599, 372, 77 |
| small, 10 | 0.6.0 | no, no, yes | yes, yes, yes | 10.1, 9.7, 10.3 | 6.6, 89, 3.6 | 0.64, 3.30, 0.07 | 99.30, 99.01, 100.00 | 0.70, 0.93, 0 | 54, 74, 56 | 27, 37, 28 | 6.7, 373, 6.4 |
| small, 10 | new | no, no, yes | yes, yes, yes | 9.4, 10.3, 10.3 | 73, 41, 5.7 | 2.89, 0.27, 0.15 | 99.48, 99.98, 99.97 | 0.49, 0.02, 0.03 | 70, 62, 49 | 35, 31, 25 | 257, 17, 6.4 |
| small, 16 | 0.6.0 (third) | no | yes | 9.5 | 83 | 0.73 | 100.00 | 0 | 76 | 24 | 332 |
| small, 16 | new | no, no, no | no, yes, yes | 5.8, 8.5, 9.3 | 86, 79, 69 | 3.29, 0.87, 1.14 | 98.43, 99.93, 99.94 | 1.53, 0.07, 0.05 | 75, 78, 77 | 24, 24, 24 | 1571, 708, 528 |

### 881661f1 against 0.6.0

This gives TDD its head start back. The host was quiet. One run was held: the first of the new version at one carrier a core.

| transport, carriers a core | version | carried | promise 5 | Mbit/s up a carrier | refused, % | blank, % | on time, % | rig-late, % | cores busy, % | us a carrier-slot | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| DPDK, 1 | 0.6.0 | no, no, no | yes, yes, yes | 16.8, 17.9, 18.2 | 8.2, 8.0, 6.8 | 2.38, 3.43, 2.44 | 99.92, 99.64, 99.90 | 0.08, 0.36, 0.10 | 17, 16, 16 | 83, 79, 78 | 25, 32, 27 |
| DPDK, 1 | new | yes, yes, yes | yes, yes, yes | 16.8, 17.9, 18.2 | 0, 2.0, 0.61 | 0.08, 0.09, 0.15 | 99.85, 99.78, 99.74 | 0.15, 0.22, 0.26 | 16, 19, 17 | 80, 96, 83 | 21, 27, 23 |
| DPDK, 2 | 0.6.0 | no, no, no | yes, yes, yes | 17.2, 15.8, 16.4 | 49, 51, 63 | 9.16, 8.40, 14.33 | 99.64, 99.80, 99.89 | 0.36, 0.20, 0.11 | 31, 30, 32 | 76, 75, 81 | 132, 222, 613 |
| DPDK, 2 | new | yes, yes, yes | yes, yes, yes | 17.5, 16.3, 17.5 | 10.5, 11.6, 2.0 | 0.15, 0.39, 0.11 | 99.60, 99.31, 99.88 | 0.40, 0.69, 0.12 | 32, 31, 30 | 81, 78, 74 | 27, 29.7, 23 |

### Networks that 0.6.0 cannot play

All have 12 pool cores. The operator's six sites are made up, each with one TDD and three FDD carriers, on DPDK with three upper nodes. The peak cells are one site of `peak-cells.yaml` with one upper node, and should get 197 Mbit/s up and 1,544 down. The demo is `demo.yaml`, as `scripts/demo` plays it on 32 cores.

| network | version | held | promise 5 | Mbit/s up a carrier | down | refused, % | blank, % | on time, % | cores busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| operator | a3ce871e | no, no, no | yes, yes, yes | 14.4, 14.4, 13.4 | 123, 122, 127 | 3.2, 2.5, 2.0 | 0.73, 0.59, 0.28 | 99.96, 99.94, 99.96 | 27, 27, 25 |
| operator | 92bd742a | no, no, no | yes, yes, yes | 13.4, 14.3, 14.1 | 113, 121, 117 | 19, 21, 12 | 0.84, 2.57, 0.96 | 99.95, 99.51, 99.93 | 32, 35, 27 |
| peak cells | a3ce871e | no, no, no | no, yes, yes | 5.2, 18.0, 18.8 | 1065, 1465, 1488 | 86, 75, 73 | 31, 6.9, 5.8 | 98.39, 99.14, 99.73 | 10, 12, 11 |
| peak cells | 92bd742a | no, no, no | no, no, yes | 2.1, 10.7, 23.8 | 918, 1334, 1499 | 86, 72, 64 | 42, 16, 3.8 | 98.41, 98.93, 99.43 | 12, 12, 11 |
| demo | 92bd742a | no, no, yes | yes, yes, yes | 8.4, 9.0, 8.6 | 54, 65, 57 | 6.2, 1.3, 0.03 | 2.16, 0.62, 0.23 | 99.29, 99.95, 99.99 | 32, 25, 18 |

### 40d9de91 against 0.6.0

This has the faster PHY, trains on UDP, the traced admission and the stricter rule of V302. 0.6.0 was judged by its own, kinder rule. The host withheld 35, 3 and 11 CPU seconds from the three rounds of 0.6.0, and 374, 3 and 9 from those of the new version. So the first round of the new version says little.

| transport, carriers a core | version | carried | promise 5 | Mbit/s up, in all | refused, % | blank, % | on time, % | us a carrier-slot | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| DPDK, 1 | 0.6.0 | no, no, no | no, yes, yes | 214, 217, 211 | 44, 25, 19 | 17.2, 11.6, 6.9 | 98.79, 99.40, 99.87 | 111, 99, 91 | 100, 45, 34 |
| DPDK, 1 | new | no, yes, no | no, yes, no | 214, 217, 211 | 36, 0.6, 7.5 | 21.4, 0, 1.65 | 81.26, 100, 98.13 | 138, 81, 119 | 479, 23, 25 |
| DPDK, 2 | 0.6.0 | no, no, no | no, yes, yes | 260, 366, 326 | 76, 68, 73 | 15.2, 10.8, 5.7 | 89.81, 99.80, 99.38 | 85, 84, 87 | 1357, 588, 838 |
| DPDK, 2 | new | no, yes, no | no, yes, yes | 80, 417, 412 | 29, 12, 33 | 64.8, 0.07, 0.88 | 21.37, 99.83, 99.16 | 93, 86, 98 | 2650, 25, 247 |
| DPDK, 3 | 0.6.0 | no, no, no | no, yes, no | 276, 336, 295 | 87, 84, 86 | 9.7, 8.1, 8.8 | 98.61, 99.61, 98.47 | 87, 67, 71 | 1715, 1354, 1612 |
| DPDK, 3 | new | no, no, no | no, yes, yes | 133, 571, 627 | 37, 41, 42 | 55.2, 0.13, 0.06 | 30.92, 99.90, 99.95 | 87, 79, 80 | 2164, 110, 148 |
| DPDK, 4 | 0.6.0 | no, no, no | no, yes, no | 327, 284, 268 | 89, 90, 90 | 8.4, 7.7, 8.6 | 98.90, 99.68, 97.29 | 56, 58, 59 | 1827, 1930, 1964 |
| DPDK, 4 | new | no, no, no | no, yes, yes | 29, 563, 594 | 19, 51, 50 | 84.7, 0.67, 0.15 | 5.44, 99.46, 99.67 | 33, 67, 66 | 3315, 663, 584 |
| DPDK again, 1 | 0.6.0 | no, no, no | yes, yes, no | 214, 217, 206 | 39, 21, 52 | 16.0, 9.4, 18.1 | 99.47, 99.88, 97.76 | 109, 93, 115 | 122, 39, 181 |
| DPDK again, 1 | new | no, yes, yes | no, yes, yes | 215, 217, 211 | 16, 0.9, 0.6 | 8.6, 0.02, 0 | 95.89, 100, 99.99 | 120, 90, 88 | 48, 23, 21 |
| DPDK again, 2 | 0.6.0 | no, no, no | no, yes, no | 270, 348, 274 | 73, 73, 79 | 17.9, 8.9, 7.6 | 90.63, 99.79, 97.12 | 81, 86, 92 | 1019, 820, 1201 |
| DPDK again, 2 | new | no, no, yes | no, yes, yes | 347, 418, 418 | 45, 14, 6.6 | 13.7, 0.21, 0.01 | 86.59, 99.25, 99.99 | 102, 84, 81 | 444, 33, 27 |

The rows "DPDK again" were meant for UDP. They had `--no-bundles`, but the scenario's own transport is DPDK. They repeat the seeds of the first rows, and so show how much the host decides.

A second machine withheld 190 to 550 CPU seconds from every round. Neither version carried anything there, and neither delivered 100 Mbit/s. The new version kept promises 1 to 4 in all 21 runs. 0.6.0 reported promise 2 broken in 8 of its 21, which was not traced, and ended one with status 3.

### fbe913ef against 0.6.0

A third machine, with real UDP packets this time. It withheld 8, 48 and 14 CPU seconds from the rounds of 0.6.0, and 65, 101 and 5 from those of the new version. Over the first and third machines, the new version's rounds lost more. Whether that is chance is not known.

| transport, carriers a core | version | carried | promise 5 | Mbit/s up, in all | refused, % | blank, % | on time, % | us a carrier-slot | delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| DPDK, 1 | 0.6.0 | no, no, no | yes, no, yes | 198, 213, 199 | 13, 51, 23 | 4.8, 18.5, 7.9 | 99.75, 86.28, 99.65 | 85, 109, 97 | 31, 538, 40 |
| DPDK, 1 | new | no, no, yes | no, no, yes | 198, 240, 200 | 15, 21, 1.1 | 6.0, 12.8, 0.02 | 93.02, 87.46, 99.97 | 98, 114, 81 | 72, 170, 21 |
| DPDK, 2 | 0.6.0 | no, no, no | no, no, yes | 315, 245, 348 | 66, 75, 67 | 15.8, 20.5, 9.9 | 97.28, 81.38, 99.62 | 82, 84, 103 | 422, 1571, 683 |
| DPDK, 2 | new | no, no, yes | no, no, yes | 348, 400, 400 | 41, 39, 10 | 21.3, 12.1, 0.13 | 80.54, 95.71, 99.75 | 97, 100, 81 | 281, 283, 26 |
| DPDK, 3 | 0.6.0 | no, no, no | yes, no, yes | 430, 327, 335 | 79, 84, 84 | 9.3, 12.4, 7.8 | 99.84, 97.10, 99.86 | 65, 70, 66 | 1191, 1750, 1502 |
| DPDK, 3 | new | no, no, no | no, yes, yes | 489, 531, 596 | 48, 41, 26 | 13.9, 0.96, 0.29 | 88.82, 99.01, 99.69 | 77, 78, 74 | 799, 286, 46 |
| DPDK, 4 | 0.6.0 | no, no, no | no, no, yes | 307, 295, 334 | 89, 90, 89 | 8.6, 9.8, 8.6 | 98.83, 98.75, 99.15 | 57, 58, 56 | 1937, 1910, 1848 |
| DPDK, 4 | new | no, no, no | no, no, yes | 386, 287, 636 | 51, 43, 48 | 20.2, 24.5, 0.15 | 78.52, 57.79, 99.86 | 63, 57, 66 | 1534, 1896, 720 |
| UDP, 1 | 0.6.0 | no, no, no | no, no, no | 140, 132, 193 | 77, 78, 49 | 23.3, 21.6, 19.6 | 95.52, 94.30, 93.95 | 157, 162, 147 | 1187, 1538, 198 |
| UDP, 1 | new | no, no, yes | no, yes, yes | 195, 239, 200 | 30, 22, 1.6 | 19.1, 0.47, 0.01 | 82.85, 99.73, 100 | 147, 165, 126 | 220, 53, 22 |
| UDP, 2 | 0.6.0 | no, no, no | yes, no, yes | 296, 162, 236 | 75, 83, 82 | 18.3, 23.0, 13.1 | 99.06, 87.24, 99.55 | 111, 130, 117 | 745, 1816, 1511 |
| UDP, 2 | new | no, no, no | no, no, no | 288, 300, 355 | 45, 47, 38 | 18.2, 15.2, 2.0 | 84.08, 86.04, 96.75 | 119, 126, 115 | 1015, 1610, 201 |
