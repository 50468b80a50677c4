# A short deadline narrows uplink blocks. That must not cut the downlink's, nor those of a narrow carrier.
# expect: downlink.played_share >= 0.95 and uplink.played_share >= 0.95
# expect: promises.on_time
duration_s: 0.3
sites: 2
carriers_per_site: 1
carrier: {antennas: 4}
pool: {servers: 3, cores_per_server: 8}
harq: {deadline_us: 890}
traffic: {uplink_load: 0.01, downlink_load: 0.3}
simulation: {phy: modelled}
