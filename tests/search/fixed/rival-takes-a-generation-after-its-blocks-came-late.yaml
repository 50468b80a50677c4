seed: 302205
duration_s: 0.038315
sites: 2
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
  mb: off
  after_ms: 5
traffic:
  uplink_load: 0.2
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.023079, do: impair, links: all, loss: 0.05, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 715, for_s: 0.157739}
  - {at_s: 0.024432, do: replace, nodes: [server-0], then: visit, shares: false, reaches_map: false, node: site-1, state: empty, for_s: 0.139778}
  - {at_s: 0.037315, do: replace, nodes: [site-0, server-0, server-1], then: visit, shares: true, reaches_map: false, node: upper-0, state: old, age_s: 0.001884, for_s: 0.120136}
