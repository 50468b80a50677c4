# Full servers get three times the cores, one after another. The second crashes instead of draining.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.missed == 0
# expect: timeline.refused[1] > 0 and timeline.refused[-1] == 0
seed: 22
duration_s: 0.2
sites: 12
traffic: {uplink_load: 0.15, downlink_load: 0.05}
pool: {servers: 4, cores_per_server: 6, shards: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: pool, change: apply, was_cores: 2}
  - {at_s: 0.04, do: drain, node: server-0, for_s: 0.02}
  - {at_s: 0.08, do: kill, node: server-1, for_s: 0.02}
  - {at_s: 0.12, do: drain, node: server-2, for_s: 0.02}
  - {at_s: 0.16, do: drain, node: server-3, for_s: 0.02}
