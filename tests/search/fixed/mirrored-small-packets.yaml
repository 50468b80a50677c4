# Mirrored samples and soft bits filled the turn.
seed: 2007312
duration_s: 0.02
time_scale: 1
sites: 4
carriers_per_site: 4
carrier:
  prbs: 273
  users: 2
  tdd: none
radio:
  samples: frequency
harq:
  deadline_us: 2000
  processes: 16
  plan_lead_slots: 3
downlink:
  lead_slots: 3
pool:
  servers: 3
  cores_per_server: 8
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 150
  held_mb: 256
  sharing: true
  soft_state: samples
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 77
  spread: 0.3
fronthaul:
  gbps: 18.2
  site_gbps: 25
  distance_km: 30
  buffer_kb: 1024
  mtu: 1500
  pacing: true
  compression: 12
traffic:
  uplink_load: 0.03
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.1
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  core_stalls: false
planted_bug: none
events:
  - {at_s: 0.004054, do: surge, sites: 0-3, uplink_load: 1, downlink_load: 1, for_s: 0.001168}
  - {at_s: 0.014627, do: surge, sites: [0-1, 3], uplink_load: 1, downlink_load: 1, for_s: 0.000236}
  - {at_s: 0.012695, do: surge, sites: [1, 3], uplink_load: 1, for_s: 0.007438}
  - {at_s: 0.005799, do: surge, sites: 0-3, uplink_load: 0.5, for_s: 0.001341}
