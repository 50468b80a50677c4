# Admission counted the network core as one that decodes.
seed: 104
duration_s: 0.04
sites: 4
carrier: {prbs: 51, users: 1}
harq: {plan_lead_slots: 3}
pool: {servers: 4, cores_per_server: 4, uppers: 1, silence_us: 300}
decoder: {kind: tunable, us_per_block: 150}
fronthaul: {gbps: 5.8, mtu: 1500}
traffic: {downlink_load: 0, burst_slots: 3}
simulation: {phy: modelled}
events:
  - {at_s: 0.01082, do: surge, sites: 1-3, uplink_load: 0.5, for_s: 0.01745}
  - {at_s: 0.010792, do: surge, sites: 2, uplink_load: 1, for_s: 7.3e-05}
