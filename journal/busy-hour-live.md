# The busy hour, live

## Every run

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
