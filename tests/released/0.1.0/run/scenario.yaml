seed: 5
duration_s: 0.03
time_scale: 40
sites: 2
carriers_per_site: 1
carrier:
  prbs: 24
  users: 4
  tdd: none
radio:
  samples: frequency
harq:
  deadline_us: 2000
  processes: 16
  plan_lead_slots: 2
downlink:
  lead_slots: 3
pool:
  servers: 3
  cores_per_server: 1
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 200
  held_mb: 256
  sharing: true
  tasks: code_block
  network_core: false
  sample_copy: mirrored
  hedge: silence
  soft_state: samples
spool:
  mb: 1024
  after_ms: 20
  bound_ms: 50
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
  pacing: true
  compression: adaptive
traffic:
  uplink_load: 0.1
  downlink_load: 0.1
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.02
  file_user: 0
  file_prbs: 16
simulation:
  phy: auto
  core_stalls: false
planted_bug: none
events:
  - {at_s: 0.01, do: kill, node: server-1, for_s: 0.01}
