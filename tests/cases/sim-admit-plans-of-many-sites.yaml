# 42 sites to a core surge at once, and their plans alone put the shards behind (after search seed 7301915).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.4
seed: 7301915
duration_s: 0.024
sites: 500
carriers_per_site: 1
carrier: {prbs: 106, users: 64}
pool: {servers: 3, cores_per_server: 4, uppers: 9}
fronthaul: {gbps: 44.3, distance_km: 30, mtu: 5998}
traffic: {uplink_load: 0.03, downlink_load: 0.15, site_skew: 0.6, small_share: 0.5, snr_db: [26, 28]}
simulation: {phy: modelled}
events:
  - {at_s: 0.014426, do: surge, sites: 0-499, uplink_load: 1}
