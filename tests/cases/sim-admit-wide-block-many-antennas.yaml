# Wide blocks are decoded in parts, and the samples of all their attempts are more than a record may have. Each must still end.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: stuck_users.count == 0
# expect: drained
duration_s: 0.05
sites: 6
carriers_per_site: 1
carrier: {users: 4, antennas: 4}
fronthaul: {compression: 16}
pool: {servers: 3, cores_per_server: 1}
decoder: {kind: tunable, us_per_block: 400}
traffic: {snr_db: [26, 28], downlink_load: 0}
simulation: {phy: modelled}
