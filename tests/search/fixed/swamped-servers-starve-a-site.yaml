# Swamped one-core servers serve little but starved blocks. Each site must still be served within 40 ms.
seed: 6301517
time_scale: 1
duration_s: 0.166419
sites: 12
carriers_per_site: 3
cells: none
carrier:
  prbs: 106
  users: 8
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
  servers: 13
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 0.20703125
  sharing: false
  soft_state: samples
  placement: load
spool:
  mb: 1
  after_ms: 0
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 5
  spread: 0.3
fronthaul:
  gbps: 6.6
  site_gbps: 25
  distance_km: 30
  mtu: 1280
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
  uplink_load: 0.4
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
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
  - {at_s: 0.004655, do: kill, node: upper-0, for_s: 0.003607}
  - {at_s: 0.009556, do: reboot, node: upper-0, state: old, age_s: 0.001086, for_s: 0.001068}
  - {at_s: 0.010845, do: reboot, node: site-11, state: empty, for_s: 0.021081}
  - {at_s: 0.011087, do: reboot, node: upper-0, state: empty, for_s: 1.9e-05}
  - {at_s: 0.01685, do: kill, node: server-8, for_s: 0.001265}
  - {at_s: 0.027667, do: kill, node: server-1, for_s: 0.001312}
  - {at_s: 0.029078, do: reboot, node: upper-0, state: empty, for_s: 0.024691}
  - {at_s: 0.029082, do: reboot, node: site-7, state: empty, for_s: 0.016012}
  - {at_s: 0.029085, do: kill, node: site-2, for_s: 0.037334}
  - {at_s: 0.126419, do: surge, sites: 0-11, uplink_load: 0.5, downlink_load: 0.5}
