# A server of two cores was standby for a site that surged with its own.
seed: 2005213
duration_s: 0.02
time_scale: 1
sites: 4
carriers_per_site: 4
carrier:
  prbs: 106
  users: 16
  tdd: none
radio:
  samples: frequency
harq:
  deadline_us: 2000
  processes: 8
  plan_lead_slots: 2
downlink:
  lead_slots: 4
pool:
  servers: 4
  cores_per_server: 2
  uppers: 1
  policy: pooled
  placement: load
  silence_us: 200
  held_mb: 0.828125
  sharing: true
  soft_state: samples
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 28
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 15
  buffer_kb: 1024
  mtu: 4000
  pacing: true
  compression: 16
traffic:
  uplink_load: 0.03
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.3
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  core_stalls: false
planted_bug: none
events:
  - {at_s: 0.005664, do: surge, sites: [0, 2-3], uplink_load: 1, for_s: 4.3e-05}
  - {at_s: 0.005465, do: surge, sites: [0, 3], uplink_load: 0.5, downlink_load: 0.5, for_s: 2e-05}
  - {at_s: 0.000205, do: surge, sites: [0, 2-3], uplink_load: 1, for_s: 0.018282}
  - {at_s: 0.014969, do: surge, sites: [0, 2], uplink_load: 0.5, for_s: 0.019623}
