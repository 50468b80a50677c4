# Duplicates under hedge: always ran ahead of admitted work.
seed: 280
duration_s: 0.02
sites: 6
carrier: {prbs: 51, users: 2}
harq: {deadline_us: 4000, processes: 2, plan_lead_slots: 3}
pool: {servers: 2, cores_per_server: 2, uppers: 1}
decoder: {kind: tunable, us_per_block: 57}
fronthaul: {mtu: 4000}
traffic: {uplink_load: 0.4, downlink_load: 0.2, burst_slots: 3, target_bler: 0.01}
simulation: {phy: modelled}
events:
  - {at_s: 0.013481, do: surge, sites: [0, 2, 4-5], uplink_load: 1, downlink_load: 0.5, for_s: 0.00547}
