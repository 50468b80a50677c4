# A rewrite of admission that lost

**Problem.** 0.7.1 refused with its cores half idle. A model tried whether one simpler test, made by both servers of a pair, could use more of them. Its code is `paths/window_rewrite.patch`, on c7d5c6e6. [The margins](margins.md) have what was done instead.

**70% busy was not reached, and the patch carries no larger busy hour than 0.7.1.** It helps in live surges and is worse in five simulated cases.

Live runs: 4 servers of 2 cores on a noisy host, where one size cost 35 to 51 us a carrier-slot. Simulated busy hours: 4 of 3, `slowdown: 1.9`. One run each.

## The bound

Live at five carriers a core (`fifo`), a core's 2,500 us hold 513 of decoding, 615 of rounds, 115 of encoding and 38 of heartbeats. Cores are 79 to 93% busy from T+125 to T+750, and under 25% from T+2250 to T+125. A server's decoding in one slot has a median of 469 us a core, and a p99 of 1,278.

The window is 1,810 us. The last two rounds, receiving downlink and one block's serial part take about 330. A crash brings about 0.45 of a server's own jobs. So about 1,100 us of uplink fit: by arithmetic, **about 60% busy at saturation and 50% carried**. 0.7.1 saturates at 52% in simulation, so its margins hide little.

With no reserve at all, a draft carried seven a core at 63% and saturated at 70% (simulated, 0.6 s). A crash then made 2 to 5 carrier-slots late. Live it was 0.26 to 0.85% late with no crash: slots booked for 1,275 us ended at T+1583 (median), T+1814 (p90) and T+1979 (p99). Noise needs that reserve.

## The commits

| | gain by itself |
| --- | --- |
| 1. Both servers test each block, and either can refuse it. The pair splits decoding by carrier. Hedges start just in time. Encoding follows the uplink. One loop on late results | None in the busy hour: 15.8 Mbit/s a carrier at six a core, before and after (simulated, a late draft). 3,994 lines become about 3,550 |
| 2. With `hands_over: symbols`, the early pass is always used | 15.6 to 16.7 Mbit/s at 6.3 a core (simulated). Live at six: 14.9 to 15.4, and 16.4 to 17.5 |
| 3. A lasting TDD load may use half of the reserve | 15.8 to 17.1 at six (simulated, that draft). None shown live. It risks about one slot a crash, so a short surge on a full pool can break promise 5. That was not searched |

Within commit 1, late encoding took a simulated draft from 11.0 to 12.2 Mbit/s.

| | 0.7.1 | patch |
| --- | --- | --- |
| Live, five a core, two seeds: delivery p99 | 26, 31 ms | 31, 25 |
| Live, six: Mbit/s (each broke promise 5 once) | 16.7, 17.3 | **14.9, 16.4** |
| Live surge with a crash: Mbit/s | 3.8 to 5.8 | 5.4, 9.1 |
| Its bystanders refused | 60 to 82% | 21 to 56% |
| Its promise 5 | 4 of 5 | 2 of 2 |
| Live peak cells: Mbit/s; blank; late | 175; 8.6%; 0.75% | 187; 0.6%; **2.25%** |
| 238 drawn surges (of 300, for time), used for tuning: late; uplink; bystanders refused | 0; 1; 8.6% | 0; 1.02; 8.7% |
| 240 fresh ones (seed 77300000): late | | 0 |
| `half-idle-refuses` | 53% | **60%** |
| `stadium-cores-waste`: busy; bystanders | 51%; 3.9% (on record) | **47%; 9.9%** |

Promises 1 to 4 held in every live run, kills included, and in 500 fault schedules on a late draft.

## What lost

- **Two vetoes waste room.** When each server took what it liked best, up to two thirds of a server's booking was refused by the other. Refusing from the bottom in rounds cut that to about 7%.
- **A fixed split is no substitute for offers.** It gained 5% over none. A slow server now holds back every site that it shares.
- **Starting at 98% of the cores** broke 5 of 120 fresh surges. The loop starts at 87%.
- **Hedges repeat about 110 us a server** in a full slot, which inflates "busy".
- **Credits** cost about nothing.
- **Refusing after the samples** was not built, since the checker counts it as late (T8). Packets come first, so by estimate it would free little of the reserve.

## What is wrong

- Drawn surge 900068 (300 sites, four one-core servers) collapsed for good in each draft that played it, and 0.7.1 holds. It was not traced. Double refusals are the likely cause.
- These newly fail: `sim-admit-crash-in-tdd-surge-both-ways` (promise 5), `-overload-both-ways` and `-tdd-cores`. Two `sim-server-takeover` cases fall short of their blocks in flight.
- `tests/cores`, `tests/server` and `tests/ru/uplink_test.cpp` use the old interfaces. No unit test was built.
- `ranpool size` compiles, but was not run. No document changed.
- One site to a shard, and large servers, were not worked on.
