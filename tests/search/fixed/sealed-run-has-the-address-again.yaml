seed: 6336
duration_s: 0.219321
sites: 2
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
pool:
  servers: 4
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
  - {at_s: 0.020229, do: impair, links: all, loss: 0.05, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 29, for_s: 0.180099}
  - {at_s: 0.020249, do: replace, nodes: [server-0, server-1, server-2, server-3], then: return, shares: false, reaches_map: true, node: site-0, state: empty, for_s: 0.148799}
  - {at_s: 0.172728, do: replace, nodes: [server-3], then: visit, shares: false, reaches_map: false, node: site-0, state: old, age_s: 0.000302, for_s: 0.01826}
