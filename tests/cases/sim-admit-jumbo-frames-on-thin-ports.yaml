# A lasting overload of ports that need 144 us for one datagram.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.delivered_mbps >= 100 and stuck_users.count == 0
# expect: uplink.refused_prb_share >= 0.45
# seeds: 1401 to 1408
seed: 1401
duration_s: 0.2
sites: 8
carriers_per_site: 1
pool: {servers: 6, uppers: 1, cores_per_server: 2, port_gbps: 0.5}
spool: {mb: off}
traffic: {user_skew: 0, uplink_load: 0.5, downlink_load: 0.005, snr_db: [25, 30]}
simulation: {phy: modelled}
