seed: 9863
duration_s: 0.047272
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 2
radio:
  kept_mb: 1
harq:
  processes: 4
  max_transmissions: 4
pool:
  servers: 3
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 5
traffic:
  uplink_load: 0.2
  downlink_load: 0
  target_bler: 0.01
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.017868, do: pause, node: upper-0, for_s: 0.133816}
  - {at_s: 0.021359, do: restore, node: site-0, age_s: 0.016871, for_s: 0.010158}
  - {at_s: 0.037729, do: restore, node: upper-0, age_s: 0.029149, for_s: 0.001418}
  - {at_s: 0.042952, do: partition, nodes: [server-0], one_way: true, for_s: 0.004864}
  - {at_s: 0.046272, do: replace, then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.005633}
