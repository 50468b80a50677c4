# Blocks whose ACKs were lost filled the memory kept for the mark, and refused ones crowded out their retries.
seed: 2981
duration_s: 0.107631
sites: 4
carriers_per_site: 1
carrier: {users: 16}
harq: {deadline_us: 4000, processes: 2, plan_lead_slots: 3}
pool: {servers: 3, cores_per_server: 8, uppers: 1, held_mb: 0.2666015625}
decoder: {kind: tunable}
traffic: {uplink_load: 0.4, downlink_load: 0.02, burst_slots: 1}
simulation: {phy: modelled}
events:
  - {at_s: 0.058125, do: kill, node: site-0, for_s: 8.2e-05}
  - {at_s: 0.059108, do: pause, node: busiest, for_s: 0.013514}
  - {at_s: 0.061153, do: impair, links: pool, loss: 0, duplicate: 0.075, corrupt: 0.01, misroute: 0.078, jitter_us: 103, gbps: 0.1, for_s: 0.005759}
  - {at_s: 0.102631, do: kill, node: busiest}
