seed: 412564
duration_s: 0.073757
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 2
radio:
  kept_mb: 1
harq:
  processes: 4
pool:
  servers: 4
  cores_per_server: 2
  domains: 2
  uppers: 1
spool:
  after_ms: 0
traffic:
  uplink_load: 0.05
  downlink_load: 0
  target_bler: 0.01
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.01367, do: restore, node: site-0, age_s: 0.001415, for_s: 0.023498}
  - {at_s: 0.042449, do: replace, then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.021882}
  - {at_s: 0.066, do: reboot, node: upper-0, state: empty, for_s: 0.00822}
  - {at_s: 0.072278, do: reboot, node: site-0, state: empty, for_s: 0.003074}
  - {at_s: 0.072295, do: reboot, node: server-0, state: empty, for_s: 0.003892}
  - {at_s: 0.072355, do: kill, node: server-1, for_s: 0.00621}
