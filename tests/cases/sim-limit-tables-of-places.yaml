# The largest sites' tables of places are together far larger than a server's held memory.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: min(site.acked_mbps for site in sites) > 0
# expect: counters.out_of_memory == 0
duration_s: 0.4
sites: 6
carriers_per_site: 12
carrier: {users: 4096, prbs: 11}
radio: {kept_mb: 1}
pool: {servers: 2, cores_per_server: 4, shards: 1, uppers: 1, held_mb: 1}
traffic: {uplink_load: 0.01, downlink_load: 0, site_skew: 0, small_share: 1}
simulation: {phy: modelled}
