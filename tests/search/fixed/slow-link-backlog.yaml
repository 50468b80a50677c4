# A 1.8 ms slowdown left links blocked for 70 ms, across two crashes.
seed: 703524
duration_s: 0.108807
time_scale: 1
sites: 6
carriers_per_site: 1
carrier:
  prbs: 273
  users: 16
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
  cores_per_server: 4
  uppers: 2
  policy: pooled
  placement: load
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 23.4
  site_gbps: 25
  distance_km: 15
  buffer_kb: 1024
  mtu: 4000
  pacing: true
  compression: 9
traffic:
  uplink_load: 0.4
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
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
  - {at_s: 0.009004, do: impair, links: all, loss: 0.076, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 26, for_s: 1.5e-05}
  - {at_s: 0.012575, do: impair, links: pool, loss: 0.037, duplicate: 0, corrupt: 0.25, misroute: 0.033, jitter_us: 0, for_s: 0.001595}
  - {at_s: 0.015404, do: pause, node: server-0, for_s: 0.001544}
  - {at_s: 0.017798, do: impair, links: all, loss: 0.029, duplicate: 0.007, corrupt: 0.115, misroute: 0, jitter_us: 0, gbps: 0.1, for_s: 0.001805}
  - {at_s: 0.024545, do: kill, node: busiest, for_s: 0.000815}
  - {at_s: 0.073803, do: kill, node: server-1, for_s: 0.016326}
