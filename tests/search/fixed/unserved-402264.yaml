seed: 402264
duration_s: 0.177349
sites: 2
carriers_per_site: 1
carrier:
  prbs: 24
  users: 2
radio:
  kept_mb: 1
harq:
  processes: 4
pool:
  servers: 2
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 0
disk:
  delay_ms: 10
traffic:
  uplink_load: 0.2
  downlink_load: 0
  target_bler: 0.01
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.008834, do: replace, nodes: [server-1, server-0], then: return, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.102682}
  - {at_s: 0.00913, do: replace, nodes: [site-0, server-0], then: return, shares: false, reaches_map: false, node: server-1, state: empty, for_s: 0.102682}
  - {at_s: 0.062461, do: pool, change: remove, nodes: [site-1], force: true}
  - {at_s: 0.176334, do: pool, change: add, nodes: [site-1], force: false}
