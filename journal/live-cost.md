# What 0.2.0 costs live

Live results for promise 5 here rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

## The problem

Shards, the third copy, frames without fragments and a smaller admission each changed the hot path, and each was measured alone, mostly with time stretched. The sum had not been run at true time
against the release. It was, on one 32-vCPU Zen 5 machine, alternately. The host was slow and stalled often in that hour, so no run was `held`, not even the release's.

## The result

[The comparison](releases-compared.md#carriers-a-core) has later ladders. **On the default transport 0.2.0 is slower than 0.1.0**: 15 to 20% more CPU, and far more refusals at the same size.
At 14 carriers a core the release refused 5% and the new build 82%, so it also does much worse once saturated. In a quieter hour both held 16 a core, at 17.2 and 19.7 us a carrier-slot
(that build had the shards, and was not the final one). Simulated, the largest `capacity.yaml` that holds fell from 117 sites to 101. Over DPDK the new build needs less than the release does over UDP.

At 18 a core both builds refused over 90% and broke promise 5. Polling runs also hold far more memory: at 14 a core the servers' resident size is 1,839 MB against 340, and the sites' 3,306 against 82.

Most refusals at 8 a core are for the link, which is not full. The cause is not isolated. Three guesses were tried, and none is in the code:

| Guess | Tried | Result |
| --- | --- | --- |
| A stall makes the link's governor cut the rate | a higher threshold, 4 and 7 | breaks the test of a link whose rate falls |
| The open share is too small after a stall | an open share of 1 | inconclusive: the host's noise was larger than the effect |
| Deals time out during a stall | a later timeout | the same |

The wrong guess was that figures with time stretched would carry over. Stretching shrinks the host's stalls, and the recovery from a stall is what got worse.

## Memory of a service

`tests/service/service.py` allows 1 MB of growth in the second half of 20 minutes. At true time a server grew by 1.4 MB in one run and the switch by 1.3 MB in another; stretched ten times it passed.
The likely cause is that each longer stall touches more pages of buffers that are already reserved. A node that runs `forever` now touches them at its start, as a timed run does. It then holds more from the start, about
94 MB for a server against 33, and resident size no longer shows growth inside the arena.

**That did not pass either.** In the one run since, on a machine that was busy with other tests, a site grew from 23.1 to 24.9 MB in the second half. The cause is not isolated.

## The figures of 0.1.0

These are from the release's manual: live at true time unless marked, with bundles on loopback, on a 32-vCPU Zen 5 machine whose host was quieter: a carrier-slot took 11 us there, and 17 or more here. They were not repeated with 0.2.0.
On-time shares in brackets leave out the slots in which the rig ran late.

| carriers a core | seed | `held` | on time, % | PRBs refused, % (limit 0.1) | downlink blank, % | verdict p99.9, us | cores busy | payload, Mbit/s a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 9481 | yes | 99.962 (100) | 0.001 | 0.03 | 1,092 | 41% | 500 |
| | 9482 | yes | 99.980 (100) | 0.001 | 0.01 | 1,059 | 40% | 490 |
| | 9483 | yes | 99.996 (100) | 0.001 | 0.01 | 1,080 | 41% | 495 |
| **30** | 9901 | yes | 99.996 (100) | 0.003 | 0.02 | 1,394 | 66% | 920 |
| | 9902 | yes | 99.959 (100) | 0.035 | 0.03 | 1,394 | 66% | 922 |
| | 9903 | yes | 99.938 (100) | 0.005 | 0.04 | 1,357 | 64% | 933 |
| 32 | 9961 | yes | 99.844 (99.9998) | 0.088 | 0.04 | 1,509 | 69% | 979 |
| | 9962 | yes | 99.996 (99.9999) | 0 | 0.01 | 1,429 | 68% | 985 |
| | 9963 | no | 99.959 (99.9997) | 0.187 | 0.07 | 1,437 | 67% | 992 |

| traffic | pool | carriers a core | payload, Mbit/s a core | us a carrier-slot | `held` |
| --- | --- | --- | --- | --- | --- |
| `tiny-blocks.yaml`: MTU 1500, 400 users a carrier | 4 x 2 | 16 | 490 | 21 to 24 | one seed of two; the other refused 1% |
| `cell-edge.yaml`: 28% of first tries fail | 4 x 3 | 36 | 146 | 7.5 | one of one |
| `full-carriers.yaml`, on a link of 100 Gbit/s | 4 x 3 | 1.7 | 1,050 | 210 | neither of two, as 0.3 to 0.4% of slots were rig-late. They refused 0.002 and 0.11% |
| `capacity.yaml` at 96 sites with `traffic.site_skew: 1.5` | 4 x 3 | 32 | 984 | 10.6 | no: it refused 0.14% |

| scenario | `held` | on time, % | refused | verdict p50, p99.9, us | release p99, us |
| --- | --- | --- | --- | --- | --- |
| `small.yaml`, LDPC | yes | 100 | none | 469, 902 | 575 |
| `tunable.yaml` | yes | 100 | none | 531, 1,065 | 578 |

| scenario | mode | code blocks in flight | on time | reassigned in, us | soft buffers kept | blank slots a carrier |
| --- | --- | --- | --- | --- | --- | --- |
| `crashes.yaml`, the 32 of its 50 kills with 50 or more in flight | live | 2,491 in all | all | 30 within 260, and two 330 | 704 of 704 | 0.11 |
| `capacity.yaml` at 32 a core for 6 s, the busiest dead for 1 s, three seeds | live | 72 to 287 | all | 286 to 394 | all | 0.4 to 0.8 |
| `takeover-2000.yaml`: default deadline, decoder and MTU on 32 cores, 100 seeds | simulated | 2,330 to 3,136 | all | 203 to 252 | all 40,372 | |

| scenario | mode | on time, % | bystanders refused, % | downlink blank, % | fill |
| --- | --- | --- | --- | --- | --- |
| `stadium.yaml` | simulated | 100 | 0.001 | 0 | link 95% |
| the same with `pool.policy: fifo`, and a surge of 0.05 s | simulated | **17** | 0 | 0 | link 56% |
| `stadium-crash.yaml` | simulated | 100 | 0.02 | 0 | link 95% |
| `stadium-cores.yaml` | simulated | 100 | 0.23 | 0 | cores 85% |
| `surge-link.yaml`, two seeds | live | 100 and 100 | 0.22 and 0.33 | 0 | link 93% |
| `surge-cores.yaml`, two seeds | live | 100 and 100 | 0.18 and 0.14 | 0.001 or less | cores 92% |
| `overload.yaml`, where every site asks too much, three seeds | live | 99.31 to 99.98 (99.92 to 99.997) | no bystanders | 0.05 to 0.47 | cores 89% |

| | on time | packets dropped | deepest switch queue |
| --- | --- | --- | --- |
| `kestrel.yaml` | all 907,135 slots | 0 | 112 kB |
| with `simulation.core_stalls` | all 907,135 | 0 | 101 kB |
| `unpaced.yaml`, 0.2 s | 18% | 285,948 | 1,024 kB: full |
| `kestrel-x10.yaml`, 0.1 s | all 892,074 | 0 | 524 kB |

| scenario | verdict p99 simulated, us | live | other |
| --- | --- | --- | --- |
| `small.yaml` | 808 | 852 | |
| `tunable.yaml` | 907 | 941 | |
| `capacity.yaml` | 1,021 | 1,170 to 1,189 | 10.6 us a carrier-slot, and 10.7 to 11.0 live |
| `crashes.yaml`, simulated without its kills | 874 | 955 | |
| `surge-link.yaml` | 875 | 941 and 963 | 2.33 Gbit/s admitted, and 2.33 to 2.35 live |
| `surge-cores.yaml` | 1,184 | 1,293 and 1,331 | 2.56 Gbit/s admitted, and 2.54 to 2.57 live |
