seed: 3135
duration_s: 0.162865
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
  servers: 3
  cores_per_server: 2
  uppers: 1
spool:
  after_ms: 5
disk:
  delay_ms: 10
traffic:
  uplink_load: 0.05
  downlink_load: 0
  target_bler: 0.3
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.018595, do: reboot, node: site-0, state: empty, for_s: 0.001016}
  - {at_s: 0.020731, do: restore, node: upper-0, age_s: 0.008117, for_s: 0.001332}
  - {at_s: 0.041067, do: pool, change: remove, nodes: [site-0], force: true}
  - {at_s: 0.161865, do: pool, change: add, nodes: [site-0], force: false}
