seed: 416493
duration_s: 0.179289
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
harq:
  processes: 4
pool:
  servers: 3
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.01475, do: partition, nodes: [server-0, server-1, server-2], from: [site-0], one_way: false, for_s: 0.001177}
  - {at_s: 0.015781, do: replace, then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.154562}
  - {at_s: 0.173201, do: kill, node: upper-0, for_s: 0.00519}
  - {at_s: 0.176689, do: reboot, node: site-0, state: empty, for_s: 0.014384}
  - {at_s: 0.176959, do: reboot, node: server-0, state: empty, for_s: 0.025566}
  - {at_s: 0.178289, do: reboot, node: server-1, state: empty, for_s: 0.035758}
