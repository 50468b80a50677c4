# A server dies with over 2,000 code blocks in flight, and its five standbys take them over within 300 us. The
# blocks are small, slow to decode and more than the pool can admit, so every queue is as deep as admission allows.
# For `ranpool simulate`.
duration_s: 0.06
sites: 30
carrier: {users: 256}
pool: {servers: 6, cores_per_server: 400}
decoder: {kind: tunable, us_per_block: 1500, spread: 0.1}
traffic: {uplink_load: 0.7, downlink_load: 0.02, site_skew: 0, user_skew: 0, small_share: 1, snr_db: [5, 10]}
events:
  - {at_s: 0.04, do: kill, node: busiest}
