# T2: promise 5 breaks in some surges and overloads

**Status:** open: fewer schedules are late, but some still are

**Found by** models that searched 0.3.0's simulator and played it at true time.

**How it showed.** Promise 5 broke in 42 of 6,000 drawn surges and 24 of 500,000 fault schedules (simulated), and in 14 of 28 plays of one surge and crash at true time. It also breaks in a lasting overload and when a host slows down.

**Cause.** Not one cause. Those of T1 were among them. The schedule that was looked at has a crash in the first slot of a surge both ways, and its cause was not traced. The cost scale remembers 128 slots (`server/admission/cost_scale.h`), so it is slow to learn of a slower host. It also stops at 16, and drifts back to the table under light load.

**Fix.** None of its own. With T1's fix, 2 of 600 fresh surge schedules broke promise 5, where 16f391b broke it in 5 (`search --kinds surges --seed 920000`, simulated). One of the two had no crash. It was not played again at true time.

**Test.** `cases.sim-admit-surges-and-brief-crash`, which is marked as open. It has seed 920237, since its first schedule now passes. `server.LedgerWithLoans.*`, also marked, show that the time lent to small blocks is more than a crash in the worst slot leaves. No test shows the lasting overload or the slowing host: four simulated overloads kept the promise, and a scenario cannot slow a host in mid-run.

**Worse than 0.3.0.** Of 600 small random scenarios that a model simulated on both, two break promise 5 where 0.3.0 kept it. Both are lasting overloads with an MTU of 1500 and ports of 2 Gbit/s, in which 94% of PRBs are refused. The first misses 7 of 498 admitted slots, and has 484 late packets where 0.3.0 has 50. The second misses 1 of 330. Their causes were not traced, and neither is a test.

```yaml
seed: 91
duration_s: 0.15
simulation: {phy: modelled}
sites: 2
carriers_per_site: 4
carrier: {prbs: 273, users: 2, tdd: none, antennas: 4}
pool: {servers: 2, cores_per_server: 4, port_gbps: 2}
fronthaul: {gbps: 3, mtu: 1500, distance_km: 15}
harq: {deadline_us: 2000, plan_lead_slots: 2}
downlink: {lead_slots: 3}
traffic: {uplink_load: 0.05, downlink_load: 0.03, snr_db: [5, 28], target_bler: 0.1}
```

```yaml
seed: 177
duration_s: 0.15
simulation: {phy: modelled}
sites: 8
carriers_per_site: 2
carrier: {prbs: 273, users: 2, tdd: DDDSU, antennas: 4}
pool: {servers: 3, cores_per_server: 1, port_gbps: 2}
fronthaul: {gbps: 10, mtu: 1500, distance_km: 0}
harq: {deadline_us: 2000, plan_lead_slots: 1}
downlink: {lead_slots: 3}
traffic: {uplink_load: 0.05, downlink_load: 0.06, snr_db: [-8, 0], target_bler: 0.1}
```

**Tried.** An admission that did not land tried this: see [the time that TDD leaves](../speed-left-out.md). It was late in 36 of 5,000 schedules, and 0.2.0 in 29.
