# A site is drained, removed and switched off. It is added and started again while the upper node keeps an old map,
# and is then cut off from its upper node for 150 ms.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: loss.blocks == 0
# expect: stuck_users.count == 0
# expect: counters.map_changes_refused == 0
# expect: users.unsettled == 0
duration_s: 1.4
sites: 1
pool: {servers: 4, cores_per_server: 1}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: pool, change: drain, nodes: [site-0]}
  - {at_s: 0.1, do: pool, change: remove, nodes: [site-0]}
  - {at_s: 0.2, do: reboot, node: site-0, for_s: 0.3}
  - {at_s: 0.4, do: lag_map, nodes: [upper-0], for_s: 0.7}
  - {at_s: 0.5, do: pool, change: add, nodes: [site-0]}
  - {at_s: 0.7, do: partition, nodes: [site-0], from: [upper-0], for_s: 0.15}
