# Blocks that need more than one server's cores can give in time. In 0.1.0 they are refused for ever, with the pool mostly idle.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.on_time_share >= 0.999
# expect: stuck_users.count == 0
seed: 77010
duration_s: 0.3
sites: 2
pool: {servers: 4, cores_per_server: 1}
decoder: {kind: tunable, us_per_block: 45}
traffic: {snr_db: [26, 28], small_share: 0}
