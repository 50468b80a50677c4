# A site, its upper node and one holder reboot, and the other holder is cut off but keeps every block. The upper node comes back with its clock 1 s behind, and hears replayed reports.
# expect: promises.one_outcome and promises.two_copies and promises.in_order
# expect: loss.blocks == 0
# expect: stuck_users.count == 0
seed: 2
duration_s: 0.7
sites: 1
pool: {servers: 4, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.2, do: reboot, node: upper-0, for_s: 0.03}
  - {at_s: 0.215, do: partition, nodes: [server-0], for_s: 0.2}
  - {at_s: 0.215, do: reboot, node: server-1, for_s: 0.01}
  - {at_s: 0.215, do: reboot, node: site-0, for_s: 0.07}
  - {at_s: 0.21, do: clock, node: upper-0, offset_us: -1000000, for_s: 0.15}
  - {at_s: 0.23, do: replay, age_s: 0.07, for_s: 0.035}
