# 150 small TDD sites surge both ways at a small MTU, and one of three servers dies (search seed 51760020).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.3
seed: 51760020
duration_s: 0.05
sites: 150
carriers_per_site: 2
carrier: {prbs: 51, users: 16, tdd: DDDSU}
pool: {servers: 3, cores_per_server: 2, uppers: 3}
decoder: {kind: tunable, us_per_block: 7.8}
fronthaul: {gbps: 122.1, distance_km: 1, mtu: 1280}
traffic: {uplink_load: 0.1, downlink_load: 0.06, site_skew: 0, small_share: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.012514, do: surge, sites: 0-149, uplink_load: 0.5, downlink_load: 0.5, for_s: 0.006378}
  - {at_s: 0.01665, do: kill, node: busiest, for_s: 0.00596}
