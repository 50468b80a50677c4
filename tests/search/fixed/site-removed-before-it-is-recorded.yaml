seed: 1833
duration_s: 0.01
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
radio:
  kept_mb: 1
pool:
  servers: 4
  cores_per_server: 2
  domains: 3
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
  - {at_s: 0.003608, do: pool, change: remove, nodes: [site-0], force: true}
  - {at_s: 0.008793, do: pool, change: add, nodes: [site-0], force: false}
