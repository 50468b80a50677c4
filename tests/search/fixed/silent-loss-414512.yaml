seed: 414512
duration_s: 0.179014
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
pool:
  servers: 3
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 5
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
  - {at_s: 0.010191, do: replace, nodes: [server-1], then: visit, shares: false, reaches_map: true, node: site-0, state: empty, for_s: 0.140671}
  - {at_s: 0.153595, do: reboot, node: upper-0, state: empty, for_s: 0.042884}
  - {at_s: 0.154745, do: cut_map, nodes: [site-0], for_s: 0.032789}
  - {at_s: 0.167202, do: restore, node: site-0, age_s: 0.000403, for_s: 0.001342}
  - {at_s: 0.177831, do: reboot, node: site-0, state: empty, for_s: 0.002056}
  - {at_s: 0.177952, do: reboot, node: server-1, state: empty, for_s: 0.02359}
  - {at_s: 0.178014, do: kill, node: server-0, for_s: 0.121598}
