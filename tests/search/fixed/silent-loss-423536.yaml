seed: 423536
duration_s: 0.027489
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
pool:
  servers: 4
  cores_per_server: 2
  domains: 2
  uppers: 1
spool:
  mb: off
  after_ms: 0
disk:
  delay_ms: 3
traffic:
  uplink_load: 0.5
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.011739, do: replace, nodes: [server-0, server-2], then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.008475}
  - {at_s: 0.017299, do: partition, nodes: [server-2], one_way: false, for_s: 0.005956}
  - {at_s: 0.022481, do: partition, nodes: [server-0, server-1, server-2, server-3], from: [site-0], one_way: false, for_s: 0.036868}
  - {at_s: 0.026489, do: replace, nodes: [server-1, site-0], then: visit, shares: false, reaches_map: false, node: upper-0, state: old, age_s: 0.00109, for_s: 0.006773}
