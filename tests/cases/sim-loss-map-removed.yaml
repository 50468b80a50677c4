# Two servers were drained and removed. A site and its upper node reboot, and no server does, so there may be no gap.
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
  - {at_s: 0.1, do: pool, change: drain, nodes: [server-2, server-3]}
  - {at_s: 0.1, do: pool, change: remove, nodes: [server-2, server-3]}
  - {at_s: 0.8, do: reboot, node: site-0, for_s: 0.06}
  - {at_s: 0.8, do: reboot, node: upper-0, for_s: 0.06}
