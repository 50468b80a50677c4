# Samples that were resent on a wrong suspicion filled the turn.
seed: 2001996
duration_s: 0.08
time_scale: 1
sites: 7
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
  servers: 7
  cores_per_server: 4
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 100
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
  compression: adaptive
traffic:
  uplink_load: 0.1
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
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
  - {at_s: 0.017686, do: surge, sites: [3, 6], uplink_load: 1, downlink_load: 0.5, for_s: 0.021264}
  - {at_s: 0.058515, do: surge, sites: [0-1, 3, 5-6], uplink_load: 1, for_s: 6.1e-05}
