# The clock of server-0, which deals the link's bytes, is 50 ms out. The other eleven must carry a link that is 40% full.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.played_share >= 0.95
# expect: sum(timeline.refused[-15:]) / sum(timeline.planned[-15:]) <= 0.8
duration_s: 0.45
sites: 12
pool: {servers: 12, cores_per_server: 2}
decoder: {kind: tunable, us_per_block: 5}
fronthaul: {gbps: 5}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.03, do: clock, node: server-0, offset_us: 50000}
