# A lasting overload of thin ports. Any change of timing changes which seeds are late.
# open bug: T18
# seeds: 125 to 125
# seeds: 98 to 98
# seeds: 1 to 60
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share >= 0.5
# expect: promises.on_time
carrier: {antennas: 2}
harq: {deadline_us: 1400}
duration_s: 0.2
sites: 8
carriers_per_site: 1
pool: {servers: 6, uppers: 1, cores_per_server: 2, port_gbps: 0.5}
spool: {mb: off}
traffic: {user_skew: 0, uplink_load: 0.5, downlink_load: 0.005, snr_db: [25, 30]}
simulation: {phy: modelled}
