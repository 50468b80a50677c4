# A real server dies with over 2,000 cheap code blocks in flight. Its six sites fill up for a few slots, and a
# deadline of 6 ms lets that many be admitted. Needs about 24 cores.
duration_s: 0.6
sites: 24
harq: {deadline_us: 6000}
pool: {servers: 4, cores_per_server: 3, placement: even, sharing: false}
decoder: {kind: tunable, us_per_block: 2, spread: 0.1}
fronthaul: {compression: 3, mtu: 60000}
traffic: {uplink_load: 0.001, downlink_load: 0.001, small_share: 0, snr_db: [27, 28], target_bler: 0.3}
events:
  - {at_s: 0.5, do: surge, sites: [0, 4, 8, 12, 16, 20], uplink_load: 1, for_s: 0.009}
  - {at_s: 0.508, do: kill, node: server-0}
