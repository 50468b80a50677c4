seed: 417218
duration_s: 0.050886
sites: 1
carriers_per_site: 1
carrier:
  prbs: 24
  users: 1
radio:
  kept_mb: 1
pool:
  servers: 5
  cores_per_server: 2
  uppers: 1
spool:
  mb: off
  after_ms: 5
disk:
  delay_ms: 10
traffic:
  uplink_load: 0.05
  downlink_load: 0
  target_bler: 0.01
simulation:
  phy: modelled
  ends: witness
events:
  - {at_s: 0.006631, do: restore, node: upper-0, age_s: 0.014116, for_s: 0.020783}
  - {at_s: 0.049283, do: reboot, node: site-0, state: empty, for_s: 0.001199}
  - {at_s: 0.049332, do: reboot, node: server-1, state: empty, for_s: 0.147239}
  - {at_s: 0.049392, do: reboot, node: server-0, state: empty, for_s: 0.158318}
  - {at_s: 0.049886, do: reboot, node: upper-0, state: empty, for_s: 0.001391}
