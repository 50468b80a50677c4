seed: 417405
duration_s: 0.161032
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
  - {at_s: 0.027602, do: replace, nodes: [server-1], then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.126364}
  - {at_s: 0.159866, do: replace, nodes: [site-0, server-1, upper-0], then: return, shares: false, reaches_map: true, node: server-0, state: empty, for_s: 0.111653}
