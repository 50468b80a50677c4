# A 10 Gbit/s port comes up at 1. In 0.1.0: 8% on time for as long as it lasts. Stated from the start, the same link gives 99.98%.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.on_time_share >= 0.98
duration_s: 1
sites: 12
pool: {servers: 3, cores_per_server: 8}
fronthaul: {gbps: 10}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: impair, gbps: 1}
