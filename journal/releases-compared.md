# 0.3.0 against earlier releases

These were measured for 0.3.0, and not since. [Performance](../docs/performance.md) has the hosts, the commands and what *carried* means. A column with no version is 0.3.0.

## Carriers a core

The builds took turns at rising sizes.

| carried (held) | 0.1.0, bundled UDP | 0.2.0, DPDK | DPDK over memif | real UDP packets |
| --- | --- | --- | --- | --- |
| Zen 5, a slow period | 18 | under 21 | under 21 | under 16 |
| Zen 5, a quiet one | 21 (21); not tried higher | 21 (21); not tried higher | 30 (24) | |
| Zen 5, both by turns | 24 | 21 (21) | 24 (21) | 14 |
| Zen 5, two later ladders | under 21, 21 | | 21, 21 | |
| Zen 3, three ladders | under 10, 10, 10 | | under 10, 12, 10 | |

**DPDK carries 1.0 to 1.2 times what 0.1.0 does, where both found their limit.** In the median run at one size it takes 0.92 of 0.2.0's time a carrier-slot. Real UDP packets, at MTU 9000, carry 0.6 times. Bundled UDP, the default, failed at 16 in the ladder in which 0.1.0 carried 21.

**Live, an overload that lasts can break promise 5:** with most PRBs refused, one run was 99.82% on time without the slots in which the rig ran late.

## Other traffic

On DPDK, in two ladders of 2 s runs on the Zen 3 machine.

| carried | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `field.yaml` | under 1.3 | under 1.3 |
| `tiny-blocks.yaml` | 6, 6 | 6, 4 |
| `capacity.yaml` with `DDDSU` and five times the link, one ladder | under 4 | 6 |
| `full-carriers.yaml` | 0.5, 0.67 | 0.33, 0.5 |
| `capacity.yaml` with `site_skew: 1.5` | 4, 6 | 6, 6; then the rig is the limit |

## More cores

By `ranpool bench server`.

| carriers a core, by turns on Zen 5 | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| 4 cores, three runs | 30, 21, 33 | 23, 33, 33 |
| 24 cores with `--sites-per-core 5 --set pool.port_gbps=400`, one run | 7.3 | 15.8 |

## Surges, simulated

`ranpool search --kinds surges --seed 97000000` draws pools of 1 to 96 cores a server, overloaded up to 20 times, and half of them with a crash. **Of 4,500 schedules, 30 were under 99.9% on time**, 26 of those with a crash; 0.2.0 has 26, and 20.
In 13 of 15,000 disaster schedules, a site got no ACK or no downlink for 40 ms of a surge. Those that were traced had one-core servers.

## 0.8.0's fixes against 0.7.1

No speed work was done, so this only looks for a cost of the fixes. `busy-hour.yaml` was played on 12 pool cores for 3 s at each size, live at true time on DPDK over memif. The two builds, c7d5c6e6 and 4ead6a10, took turns on the same three seeds. The host was an idle 32-vCPU AMD EPYC without AVX-512, with 0.2 to 1.2 stalls of over 300 us a second on a core.

| carriers a core | us a carrier-slot: 0.7.1 | now | PRBs refused, %: 0.7.1 | now | delivery p99, ms: 0.7.1 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 66, 68, 72 | 67, 68, 67 | 1, 0, 1 | 1, 2, 1 | 22, 22, 24 | 22, 23, 24 |
| 3 | 70, 69, 67 | 65, 68, 61 | 19, 18, 14 | 8, 10, 6 | 37, 35, 28 | 26, 28, 23 |
| 4 | 64, 65, 64 | 64, 65, 65 | 43, 45, 38 | 42, 45, 41 | 161, 269, 137 | 197, 283, 185 |
| 5 | 56, 55, 54 | 54, 55, 54 | 52, 52, 47 | 48, 51, 48 | 1,011, 847, 533 | 621, 929, 546 |

0.7.1 carried 2, 2 and 3 a core, and the new build 3, 3 and 3. That is not claimed as a gain: three a core lies at the limit of 30 ms, and the cause of the fewer refusals there was not traced. At four a core, which neither carries, the new build had fewer slots on time in each pair: 99.84, 99.91 and 99.65% against 99.92, 99.96 and 99.98%. That was not traced either.
