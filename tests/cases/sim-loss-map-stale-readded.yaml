# A server is drained and removed. The office splits, and the upper node keeps an old map. The server is added again on the far
# side, where the site is. The site reboots, and returns on the upper node's side. Both holders stay up.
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
  - {at_s: 0.1, do: pool, change: drain, nodes: [server-3]}
  - {at_s: 0.1, do: pool, change: remove, nodes: [server-3]}
  - {at_s: 0.4, do: partition, nodes: [upper-0, server-0, server-1], from: [server-2, server-3], for_s: 0.7}
  - {at_s: 0.4, do: partition, nodes: [upper-0, server-0, server-1], from: [site-0], for_s: 0.45}
  - {at_s: 0.4, do: lag_map, nodes: [upper-0], for_s: 0.7}
  - {at_s: 0.5, do: pool, change: add, nodes: [server-3]}
  - {at_s: 0.8, do: reboot, node: site-0, for_s: 0.06}
