# Upper-1 cannot reach site-0, so upper-0's drain waits. One stall of upper-0 should not leave the site unserved.
# seeds: 1 to 2
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: counters.map_changes_refused == 0
# expect: sites[0].downlink_blank_share <= 0.25
duration_s: 2.5
sites: 2
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2, uppers: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.3, do: partition, nodes: [upper-1], from: [site-0]}
  - {at_s: 0.7, do: pool, change: drain, nodes: [upper-0]}
  - {at_s: 1.0, do: pause, node: upper-0, for_s: 0.06}
