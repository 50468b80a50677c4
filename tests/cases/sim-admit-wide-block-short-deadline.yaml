# On an idle pool, a short deadline leaves one core too little time for a whole carrier of several antennas.
# seeds: 283 to 286
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: stuck_users.count == 0 and drained
duration_s: 0.2
sites: 8
carriers_per_site: 1
carrier: {antennas: 2}
pool: {servers: 6, uppers: 1, cores_per_server: 16}
fronthaul: {mtu: 1500}
harq: {deadline_us: 890}
spool: {mb: off}
traffic: {user_skew: 0, uplink_load: 0.05, downlink_load: 0.05}
simulation: {phy: modelled}
