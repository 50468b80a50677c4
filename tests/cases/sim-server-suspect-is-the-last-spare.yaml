# One of three servers dies in a surge of the downlink, and the other two then briefly suspect each other (search seed 62100568).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.25
seed: 62100568
duration_s: 0.03
sites: 125
carrier: {users: 64, tdd: DDDSU}
pool: {servers: 3, cores_per_server: 21, uppers: 3}
fronthaul: {gbps: 125, distance_km: 30, mtu: 15961}
traffic: {uplink_load: 0.1, downlink_load: 0.06, site_skew: 0.6, small_share: 0, snr_db: [5, 28]}
simulation: {phy: modelled}
events:
  - {at_s: 0.002285, do: surge, sites: 0-124, downlink_load: 1, for_s: 0.017291}
  - {at_s: 0.0101, do: kill, node: busiest}
