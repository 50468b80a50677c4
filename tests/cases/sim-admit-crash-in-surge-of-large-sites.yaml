# Sites of 12 carriers surge both ways at a small MTU, and one of three servers dies (search seed 6400719).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.3
seed: 6400719
duration_s: 0.05
sites: 15
carriers_per_site: 12
carrier: {prbs: 162}
harq: {deadline_us: 3000}
pool: {servers: 3, cores_per_server: 9, uppers: 1}
fronthaul: {gbps: 74.3, distance_km: 1, mtu: 1500}
traffic: {uplink_load: 0.01, downlink_load: 0.15, site_skew: 1.2, small_share: 0.05}
simulation: {phy: modelled}
events:
  - {at_s: 0.007054, do: surge, sites: 0-14, downlink_load: 0.5, for_s: 0.013908}
  - {at_s: 0.021468, do: surge, sites: 0-14, uplink_load: 1, downlink_load: 1, for_s: 0.02618}
  - {at_s: 0.026434, do: kill, node: busiest}
