# Slow one-core servers decode wide blocks in many parts. Each site must still have a block acknowledged within 40 ms.
seed: 31002190
time_scale: 1
duration_s: 0.213863
sites: 6
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 2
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
  servers: 3
  cores_per_server: 1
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
  mb: 1024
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
  mtu: 1500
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
  uplink_load: 0.2
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.02113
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
  - {at_s: 0.015923, do: kill, node: server-2, for_s: 0.005711}
  - {at_s: 0.173863, do: surge, sites: 0-5, uplink_load: 0.5, downlink_load: 0.5}
