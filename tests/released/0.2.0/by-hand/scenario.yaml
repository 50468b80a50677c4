seed: 1
duration_s: 0.2
time_scale: 25
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 4
  antennas: 1
  tdd: none
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
radio:
  combining: pool
  samples: frequency
  kept_mb: 1
harq:
  deadline_us: 2000
  processes: 16
  plan_lead_slots: 2
downlink:
  lead_slots: 3
pool:
  servers: 3
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  placement: load
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
spool:
  mb: off
  after_ms: 20
  bound_ms: 50
history:
  mb: auto
disk:
  delay_ms: 0
  errors: 0
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 15
  buffer_kb: 1024
  mtu: 9000
  transport: udp
  pacing: true
  compression: adaptive
traffic:
  uplink_load: 0.02
  downlink_load: 0.01
  site_skew: 0.6
  user_skew: 1
  small_share: 1
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: auto
  bundles: true
  core_stalls: false
planted_bug: none
events: []
