# The link is twice a port, and a surge both ways fills the two survivors' ports (from search seed 5101224).
# seeds: 1 to 3
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.025
sites: 75
carrier: {users: 4}
pool: {servers: 3, cores_per_server: 79, uppers: 2}
decoder: {kind: tunable, us_per_block: 13.5}
fronthaul: {gbps: 203.3, mtu: 28231, distance_km: 30}
traffic: {uplink_load: 0.01, downlink_load: 0.15, small_share: 0.5}
simulation: {phy: modelled}
events:
  - {at_s: 0.005053, do: surge, uplink_load: 1, downlink_load: 1, for_s: 0.015}
  - {at_s: 0.009687, do: kill, node: busiest}
