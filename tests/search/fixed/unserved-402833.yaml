seed: 402833
duration_s: 0.036722
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 2
radio:
  kept_mb: 1
pool:
  servers: 2
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 5
traffic:
  uplink_load: 0.05
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.028354, do: replace, nodes: [site-0, server-0, upper-0], then: visit, shares: false, reaches_map: false, node: server-1, state: old, age_s: 0.004174, for_s: 0.001335}
  - {at_s: 0.028386, do: replace, nodes: [site-0, server-1, upper-0], then: visit, shares: false, reaches_map: false, node: server-0, state: empty, for_s: 0.001335}
  - {at_s: 0.028783, do: replace, nodes: [site-0, server-0, server-1], then: visit, shares: false, reaches_map: false, node: upper-0, state: old, age_s: 0.000837, for_s: 0.001335}
  - {at_s: 0.033423, do: restore, node: server-0, age_s: 0.01685, for_s: 0.00571}
