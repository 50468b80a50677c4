seed: 600881
duration_s: 0.204545
time_scale: 1
sites: 1
carriers_per_site: 1
carrier:
  prbs: 106
  users: 1
  tdd: none
radio:
  samples: frequency
  kept_mb: 16
harq:
  deadline_us: 2000
  processes: 2
  plan_lead_slots: 3
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
spool:
  mb: off
  after_ms: 0
  bound_ms: 50
history:
  mb: auto
disk:
  delay_ms: 100
  errors: 0.3
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 60
  spread: 0.3
fronthaul:
  gbps: 3.2
  site_gbps: 25
  distance_km: 30
  buffer_kb: 1024
  mtu: 9000
  transport: udp
  pacing: true
  compression: adaptive
traffic:
  uplink_load: 0.2
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.080835
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  core_stalls: false
planted_bug: none
events:
  - {at_s: 0.030153, do: clock, offset_us: -9816744, node: site-0, for_s: 0.034392}
  - {at_s: 0.048401, do: reboot, node: site-0, state: empty, for_s: 0.00127}
