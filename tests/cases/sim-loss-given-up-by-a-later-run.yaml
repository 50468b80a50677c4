# As sim-loss-given-up-on-a-bad-link, and a site crashes too.
# seeds: 26042 to 26044
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: uplink.lost == 0 and counters.lost_blocks == 0 and users.unsettled == 0
# expect: counters.mac_gave_up > 1000
# expect: stuck_users.count == 0 and drained
# expect: counters.gaps == 0 and counters.delivered_in_doubt == 0
# expect: uplink.in_doubt == counters.recovered_blocks
# expect: uplink.in_doubt == 0
seed: 26042
duration_s: 0.6
sites: 3
harq: {max_transmissions: 1}
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.1, target_bler: 0.3}
events:
  - {at_s: 0.05, do: impair, links: all, loss: 0.1, duplicate: 0.05, jitter_us: 600, for_s: 0.4}
  - {at_s: 0.2, do: replay, age_s: 0.02, for_s: 0.3}
  - {at_s: 0.25, do: kill, node: upper-0, for_s: 0.01}
  - {at_s: 0.3, do: kill, node: site-1, for_s: 0.001}
