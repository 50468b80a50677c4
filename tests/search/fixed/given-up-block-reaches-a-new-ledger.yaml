seed: 2992
duration_s: 0.029047
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
harq:
  max_transmissions: 4
pool:
  servers: 5
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 5
traffic:
  uplink_load: 0.5
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.024248, do: replace, nodes: [server-1, server-3, server-4], then: visit, shares: false, reaches_map: false, node: upper-0, state: empty, for_s: 0.139437}
  - {at_s: 0.025585, do: restore, node: server-0, age_s: 0.003842, for_s: 0.025988}
