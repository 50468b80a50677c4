# A site started seconds behind the nodes that had not rebooted, and got no grant.
seed: 700023461
time_scale: 1
duration_s: 0.469471
sites: 2
carriers_per_site: 2
cells: none
carrier:
  prbs: 51
  users: 1
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2500
  plan_lead_slots: 2
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 4
pool:
  servers: 5
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: 0.25
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 30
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
  errors: 0.3
traffic:
  uplink_load: 0.03
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: 0.04122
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
  - {at_s: 0.282156, do: clock, offset_us: -381080, node: server-3, for_s: 0.047315}
  - {at_s: 0.282168, do: clock, offset_us: -3770533, node: site-1, for_s: 0.047303}
  - {at_s: 0.282172, do: reboot, node: server-2, state: empty, for_s: 0.019689}
  - {at_s: 0.282543, do: reboot, node: site-1, state: empty, for_s: 0.014409}
  - {at_s: 0.282728, do: reboot, node: server-3, state: empty, for_s: 0.001494}
  - {at_s: 0.282855, do: reboot, node: site-0, state: old, age_s: 0.010593, for_s: 0.014855}
  - {at_s: 0.283936, do: reboot, node: server-1, state: empty, for_s: 0.005475}
  - {at_s: 0.429471, do: surge, sites: 0-1, uplink_load: 0.5, downlink_load: 0.5}
