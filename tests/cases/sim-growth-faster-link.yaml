# The pool is told that its full link is four times as fast. One server hears of it late, and another crashes.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.missed == 0
# expect: uplink.refused_for.link > 0 and timeline.refused[1] > 0 and timeline.refused[-1] == 0
# expect: downlink.blank_share == 0
seed: 21
duration_s: 0.08
sites: 12
traffic: {uplink_load: 0.25, downlink_load: 0.05}
pool: {servers: 4, cores_per_server: 8}
fronthaul: {gbps: 40}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: lag_map, nodes: server-1, age_s: 0.02}
  - {at_s: 0.02, do: pool, change: apply, was_gbps: 10}
  - {at_s: 0.0303, do: kill, node: server-0}
