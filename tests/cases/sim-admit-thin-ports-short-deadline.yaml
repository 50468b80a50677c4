# A short deadline leaves little time for a block's last samples and its copy to cross a thin port.
# seeds: 185 to 188
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: stuck_users.count == 0 and drained
duration_s: 0.2
sites: 4
carriers_per_site: 1
pool: {servers: 6, uppers: 1, cores_per_server: 16, port_gbps: 1}
harq: {deadline_us: 920}
spool: {mb: off}
traffic: {user_skew: 0, uplink_load: 0.05, downlink_load: 0}
simulation: {phy: modelled}
