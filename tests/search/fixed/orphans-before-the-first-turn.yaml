seed: 923
duration_s: 0.313684
sites: 1
carriers_per_site: 1
carrier:
  prbs: 51
  users: 1
radio:
  kept_mb: 1
harq:
  deadline_us: 2500
downlink:
  lead_slots: 4
pool:
  servers: 4
  cores_per_server: 1
  uppers: 1
  held_mb: 0.3984375
spool:
  mb: off
fronthaul:
  distance_km: 30
disk:
  delay_ms: 5
  errors: 0.3
traffic:
  uplink_load: 0.2
  downlink_load: 0.02
  small_share: 0.05
  target_bler: 0.01
simulation:
  phy: modelled
  mac: fapi
  slowdown: 2
events:
  - {at_s: 0.081891, do: reboot, node: upper-0, state: old, age_s: 0.032624, for_s: 0.02608}
  - {at_s: 0.088905, do: reboot, node: site-0, state: old, age_s: 0.002762, for_s: 0.047229}
  - {at_s: 0.088905, do: partition, nodes: [server-0], one_way: false, for_s: 0.098753}
  - {at_s: 0.098875, do: clock, offset_us: -390241, node: upper-0, for_s: 0.074809}
  - {at_s: 0.143992, do: kill, node: upper-0, for_s: 5.8e-05}
