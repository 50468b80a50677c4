# Cells of four antennas at half load, in small packets, with the shortest deadline.
# seeds: 19 to 21
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
duration_s: 0.08
sites: 8
carriers_per_site: 1
carrier: {antennas: 4}
harq: {deadline_us: 890}
pool: {servers: 3, uppers: 1, cores_per_server: 8}
fronthaul: {mtu: 1500}
spool: {mb: off}
traffic: {user_skew: 0, uplink_load: 0.5, downlink_load: 0.005, snr_db: [25, 30]}
simulation: {phy: modelled}
