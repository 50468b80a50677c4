# The pool starts 53 ms behind its hosts, and so does the last surge.
seed: 700040579
time_scale: 1
duration_s: 0.272008
sites: 1
carriers_per_site: 1
cells: none
carrier:
  prbs: 11
  users: 8
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 32
  max_transmissions: unlimited
downlink:
  lead_slots: 4
pool:
  servers: 4
  cores_per_server: 1
  shards: auto
  domains: 2
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 150
  held_mb: 0.021484375
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: off
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 60
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 15
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
  buffer_kb: 1024
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.1
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.016215, do: reboot, node: site-0, state: empty, for_s: 0.075765}
  - {at_s: 0.055002, do: reboot, node: server-2, state: empty, for_s: 0.018732}
  - {at_s: 0.055059, do: clock, offset_us: -52656, node: server-3, for_s: 0.050829}
  - {at_s: 0.055067, do: clock, offset_us: -52656, node: server-1, for_s: 0.050821}
  - {at_s: 0.056937, do: replay, age_s: 0.052656, for_s: 0.049077}
  - {at_s: 0.057428, do: reboot, node: server-0, state: old, age_s: 0.006387, for_s: 0.000137}
  - {at_s: 0.06175, do: reboot, node: server-3, state: old, age_s: 0.002143, for_s: 0.021915}
  - {at_s: 0.070137, do: reboot, node: server-1, state: empty, for_s: 0.004877}
  - {at_s: 0.232008, do: surge, sites: 0, uplink_load: 0.5, downlink_load: 0.5}
