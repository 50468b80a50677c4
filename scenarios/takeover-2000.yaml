# A server dies with over 2,000 code blocks in flight, and its five standbys take them over. For `ranpool simulate`.
duration_s: 0.1
sites: 120
pool: {servers: 6, cores_per_server: 256}
decoder: {kind: tunable, us_per_block: 50}
fronthaul: {gbps: 1000, buffer_kb: 8192}
traffic: {uplink_load: 0.5, downlink_load: 0.02, site_skew: 0, snr_db: [20, 28], small_share: 0.02}
events:
  - {at_s: 0.05, do: kill, node: busiest}
