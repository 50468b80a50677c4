# A site, its upper node and two of five servers are replaced, while their old hosts run on without the store.
seed: 1
duration_s: 1.6
sites: 1
carriers_per_site: 1
carrier: {prbs: 24, users: 1}
radio: {kept_mb: 8}
pool: {servers: 5, cores_per_server: 2, uppers: 1}
traffic: {uplink_load: 0.05, downlink_load: 0}
simulation: {phy: modelled, ends: witness}
events:
  - {at_s: 0.02, do: replace, node: site-0, nodes: [server-0, server-1, upper-0], then: stop, reaches_map: false, state: empty, for_s: 3}
  - {at_s: 0.02, do: replace, node: server-0, nodes: [site-0, server-1, upper-0], then: stop, reaches_map: false, state: empty, for_s: 3}
  - {at_s: 0.02, do: replace, node: server-1, nodes: [site-0, server-0, upper-0], then: stop, reaches_map: false, state: empty, for_s: 3}
  - {at_s: 0.02, do: replace, node: upper-0, nodes: [site-0, server-0, server-1], then: stop, reaches_map: false, state: old, age_s: 0.001, for_s: 3}
  - {at_s: 1.5, do: pool, change: accept, nodes: [site-0]}
