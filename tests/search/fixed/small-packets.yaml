# Full carriers at MTU 1500 filled a server's turns.
seed: 701997
duration_s: 0.04
time_scale: 1
sites: 6
carriers_per_site: 4
carrier:
  prbs: 273
  users: 2
  tdd: none
radio:
  samples: frequency
harq:
  deadline_us: 2500
  processes: 2
  plan_lead_slots: 2
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 4
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 33
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 30
  buffer_kb: 1024
  mtu: 1500
  pacing: true
  compression: 12
traffic:
  uplink_load: 0.4
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.01
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  core_stalls: false
planted_bug: none
events: []
