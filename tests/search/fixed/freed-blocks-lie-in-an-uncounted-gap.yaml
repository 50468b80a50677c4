seed: 204918
duration_s: 0.047097
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 2
radio:
  kept_mb: 1
pool:
  servers: 4
  cores_per_server: 2
  uppers: 1
spool:
  mb: off
  after_ms: 0
disk:
  delay_ms: 10
traffic:
  uplink_load: 0.5
  downlink_load: 0
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.023475, do: restore, node: upper-0, age_s: 0.010367, for_s: 0.009032}
  - {at_s: 0.042439, do: kill, node: upper-0, for_s: 0.00412}
  - {at_s: 0.042439, do: impair, links: all, loss: 0.05, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 178, for_s: 0.029827}
  - {at_s: 0.04465, do: replace, nodes: [site-0, server-1], then: visit, shares: false, reaches_map: false, node: server-0, state: empty, for_s: 0.022359}
  - {at_s: 0.045338, do: replace, nodes: [site-0, server-0], then: visit, shares: false, reaches_map: false, node: server-1, state: old, age_s: 0.001907, for_s: 0.022359}
  - {at_s: 0.046097, do: replace, nodes: [server-0, server-1], then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.022359}
