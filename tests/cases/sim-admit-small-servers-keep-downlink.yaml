# One-core servers in an uplink overload must refuse uplink before they leave the downlink blank.
# expect: promises.on_time
# expect: downlink.blank_share <= 0.02
# expect: uplink.refused_prb_share >= 0.4
duration_s: 0.1
sites: 6
pool: {servers: 4, cores_per_server: 1, domains: 2}
seed: 1
traffic: {uplink_load: 0.15}
simulation: {phy: modelled}
