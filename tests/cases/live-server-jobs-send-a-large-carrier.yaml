# Two full carriers of four layers, each a group. Jobs seal and send their downlink by the cores' own sockets.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: counters.slots_aired >= 20
# expect: counters.rejected_datagrams == 0 and counters.bad_messages == 0
duration_s: 0.04
time_scale: 100
sites: 1
carriers_per_site: 2
carrier: {dl_layers: 4, users: 4}
traffic: {uplink_load: 0.01, downlink_load: 1, site_skew: 0, small_share: 0, snr_db: [30, 30]}
pool: {servers: 2, cores_per_server: 2}
