# sim-admit-overload-both-ways, with the limit that it kept in 0.7.0.
# open bug: T1153
# expect: uplink.delivered_mbps >= 3800
seed: 8801
duration_s: 0.25
sites: 48
pool: {servers: 4, cores_per_server: 3, uppers: 3}
fronthaul: {gbps: 200}
simulation: {phy: modelled}
traffic: {uplink_load: 0.24, downlink_load: 0.48}
