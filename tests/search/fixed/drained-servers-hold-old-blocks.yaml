# Drained servers hold blocks that were delivered long ago. That is no reason to doubt the cursors.
seed: 34036781
time_scale: 1
duration_s: 0.230659
sites: 3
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
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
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
  mb: 1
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
  distance_km: 15
  mtu: 60000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 12
  buffer_kb: 1024
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 100
  errors: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.02
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 2
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.010462, do: kill, node: upper-0, for_s: 0.039089}
  - {at_s: 0.03927, do: pool, change: drain, nodes: [server-0, server-2], force: false}
  - {at_s: 0.049716, do: reboot, node: upper-0, state: old, age_s: 0.002988, for_s: 0.007181}
  - {at_s: 0.057099, do: reboot, node: upper-0, state: empty, for_s: 0.011801}
  - {at_s: 0.10656, do: reboot, node: server-1, state: old, age_s: 0.002451, for_s: 0.014854}
  - {at_s: 0.10656, do: kill, node: server-3, for_s: 1.2e-05}
  - {at_s: 0.113881, do: reboot, node: site-2, state: empty, for_s: 0.016778}
  - {at_s: 0.113903, do: reboot, node: upper-0, state: old, age_s: 0.028615, for_s: 0.003945}
