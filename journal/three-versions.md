# 0.7.0 by turns with 0.6.0 and the first working version

**The question.** What did 0.7.0 gain, live? The aims were eight busy carriers a core, at 0.55 of 0.6.0's cost on DPDK and 0.65 on UDP. For light load they were 1.3 times the carriers, at 0.75 of the cost.

**The answer.** Only the carriers under light load met their aim: 12 against 8. The busy hour carries two a core on DPDK and one on UDP, where 0.6.0 carries none.
At two a core it costs 0.90 to 0.94 on DPDK, and 0.99 to 1.03 on UDP. Those ratios flatter 0.6.0, which delivers less there. Light load costs 0.85 to 0.94 at eight a core, and 0.76 to 0.90 at twelve. [The roofline](roofline-of-0.7.md) says where the time goes.

## The runs

71b77f87, 2f15b5b and d9dddef took turns at each size, for 3 s at true time, on a quiet 32-vCPU AMD EPYC without AVX-512. Each cell has seeds 122202, 451157 and 357731. Each version was judged by its own checker, and the older ones are kinder.
*Light* is `capacity.yaml` on four servers of two cores, over DPDK. No size above twelve was played. *Small* is d9dddef's `small.yaml` on bundled UDP with a link of 10 Gbit/s, which all three can play.

| load, carriers a core | version | runs carried | promise 5 kept | us a carrier-slot | Mbit/s up a carrier | refused, % | blank, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| busy DPDK, 1 | 0.6.0 | 0 | 1 | 104.7, 99.4, 91.5 | 16.2, 15.7, 16.6 | 37, 28, 25 | 16, 11, 10 |
| | 0.7.0 | 3 | 3 | 86.5, 87.1, 75.2 | 16.9, 15.7, 16.6 | 0.8, 0, 0 | 0.03, 0, 0 |
| busy DPDK, 2 | 0.6.0 | 0 | 2 | 84.8, 82.8, 79.1 | 13.1, 12.5, 13.5 | 74, 75, 71 | 10, 10, 9.8 |
| | 0.7.0 | 3 | 3 | 79.5, 74.8, 74.3 | 16.8, 16.8, 17.6 | 9.0, 8.4, 4.5 | 0.03, 0.21, 0.21 |
| busy DPDK, 3 | 0.6.0 | 0 | 3 | 66.3, 66.8, 64.0 | 8.9, 8.6, 9.6 | 84, 86, 84 | 9.5, 7.8, 7.1 |
| | 0.7.0 | 1 | 2 | 80.2, 70.1, 67.7 | 15.1, 16.5, 16.6 | 48, 16, 21 | 0.75, 0.03, 0.05 |
| busy DPDK, 4 | 0.6.0 | 0 | 3 | 56.9, 55.0, 55.6 | 6.0, 6.6, 6.5 | 90, 89, 89 | 8.3, 8.5, 9.5 |
| | 0.7.0 | 0 | 2 | 65.2, 64.9, 65.8 | 11.2, 13.3, 14.3 | 53, 47, 49 | 1.6, 0.20, 0.05 |
| busy UDP, 1 | 0.6.0 | 0 | 0 | 143.0, 149.2, 145.2 | 8.7, 12.5, 13.3 | 81, 71, 67 | 12, 17, 18 |
| | 0.7.0 | 3 | 3 | 142.4, 129.1, 122.2 | 16.8, 15.7, 16.6 | 6.9, 2.0, 0.5 | 0.04, 0.11, 0 |
| busy UDP, 2 | 0.6.0 | 0 | 3 | 116.1, 115.4, 113.1 | 8.3, 8.8, 9.8 | 86, 84, 83 | 13, 14, 11 |
| | 0.7.0 | 0 | 3 | 119.6, 114.5, 116.4 | 15.5, 16.6, 17.3 | 42, 33, 37 | 0.39, 0.13, 0.04 |
| light, 8 | 0.6.0 | 3 | 3 | 33.6, 32.9, 28.2 | 10.2, 10.0, 9.5 | 9.6, 5.2, 0.3 | 0.29, 0.09, 0.05 |
| | 0.7.0 | 3 | 3 | 28.5, 28.5, 26.6 | 10.2, 10.0, 9.5 | 2.7, 1.9, 0.9 | 0.04, 0.06, 0.03 |
| light, 12 | 0.6.0 | 0 | 2 | 29.7, 31.0, 30.4 | 9.4, 9.7, 9.7 | 84, 92, 84 | 0.91, 1.05, 0.47 |
| | 0.7.0 | 2 | 3 | 26.7, 26.7, 23.1 | 9.8, 10.2, 10.1 | 18, 27, 5.1 | 0.44, 0.42, 0.08 |
| small, 4 | first | 0 | 0 | 59.2, 61.8, 57.6 | 9.7, 9.2, 9.2 | 83, 87, 73 | 8.9, 8.3, 14 |
| | 0.6.0 | 3 | 3 | 55.3, 54.7, 57.4 | 10.2, 10.0, 9.9 | 0.4, 0.4, 0.4 | 0.12, 0.09, 0.10 |
| | 0.7.0 | 3 | 3 | 52.7, 52.6, 53.7 | 10.2, 10.0, 9.9 | 0.1, 0.1, 0.1 | 0.01, 0.01, 0 |
| small, 8 | first | 0 | 0 | 20.2, 20.4, 20.1 | 0.1, 0.1, 0.1 | 99, 100, 100 | 97, 95, 96 |
| | 0.6.0 | 0 | 3 | 47.7, 48.1, 44.8 | 9.6, 10.1, 10.1 | 88, 74, 52 | 27, 8.3, 7.3 |
| | 0.7.0 | 0 | 3 | 47.2, 46.8, 44.2 | 6.9, 10.2, 10.1 | 79, 44, 29 | **99.9, 11, 22** |

**The last row is worse than 0.6.0**, and was not traced. In its first run, 99% of blocks took up to 3 s to be delivered. A guess is that its one upper node fell behind, and never caught up.

Three runs of `crashes.yaml` on 0.7.0 kept all five promises and all 994 soft buffers. In each, 39 of 50 takeovers were within 300 us, where the aim was 48. The medians were 264 to 268 us. 0.6.0 was not played beside them.
