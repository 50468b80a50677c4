# While a site has no power, two servers are drained and restarted in turn, which loses nothing.
# At 499b5e6 all 256 of its users get a gap of unknown length, with the critical log line and RanpoolUsersCutShort.
# expect: users.unsettled == 0
# expect: loss.blocks == 0
# expect: counters.map_changes_refused == 0
seed: 1
duration_s: 1
sites: 2
pool: {servers: 4, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: reboot, node: site-0, for_s: 0.7}
  - {at_s: 0.2, do: pool, change: drain, nodes: [server-0]}
  - {at_s: 0.26, do: kill, node: server-0, for_s: 0.03}
  - {at_s: 0.3, do: pool, change: add, nodes: [server-0]}
  - {at_s: 0.4, do: pool, change: drain, nodes: [server-1]}
  - {at_s: 0.46, do: kill, node: server-1, for_s: 0.03}
  - {at_s: 0.5, do: pool, change: add, nodes: [server-1]}
