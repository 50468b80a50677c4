# Two of three servers are drained in turn, while the upper node alone lacks the map's store.
# It never learns that the first is back, so the second drain should wait, and the uplink go on.
# seeds: 1 to 2
# expect: promises.one_outcome and promises.two_copies and promises.in_order
# expect: counters.map_changes_refused == 0
# expect: uplink.refused_prb_share <= 0.001
duration_s: 1.5
sites: 1
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: pool, change: drain, nodes: [server-0]}
  - {at_s: 0.2, do: kill, node: server-0, for_s: 0.03}
  - {at_s: 0.3, do: cut_map, nodes: [upper-0]}
  - {at_s: 0.35, do: pool, change: add, nodes: [server-0]}
  - {at_s: 0.5, do: pool, change: drain, nodes: [server-1]}
