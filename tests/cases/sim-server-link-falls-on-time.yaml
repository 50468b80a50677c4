# A 10 Gbit/s port falls to 1. That is an overload, so 99.9% of admitted slots must stay on time.
# open bug: T4
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share >= 0.5
# expect: uplink.on_time_share >= 0.999
duration_s: 1
sites: 12
pool: {servers: 3, cores_per_server: 8}
fronthaul: {gbps: 10}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: impair, gbps: 1}
