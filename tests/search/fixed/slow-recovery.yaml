seed: 80701548
duration_s: 0.538258
time_scale: 1
sites: 6
carriers_per_site: 3
cells: none
carrier:
  prbs: 24
  users: 1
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
  kept_mb: 16
harq:
  deadline_us: 2000
  processes: 32
  plan_lead_slots: 2
downlink:
  lead_slots: 4
pool:
  servers: 7
  cores_per_server: 32
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  placement: load
  port_gbps: 100
  silence_us: 600
  held_mb: 256
  sharing: true
  soft_state: samples
spool:
  mb: off
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
disk:
  delay_ms: 100
  errors: 0.3
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 1.3
  site_gbps: 25
  distance_km: 15
  buffer_kb: 1024
  mtu: 9000
  transport: udp
  pacing: true
  compression: adaptive
traffic:
  uplink_load: 0.4
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: 0.087853
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: true
planted_bug: none
events:
  - {at_s: 0.009528, do: kill, node: upper-0, for_s: 0.390472}
  - {at_s: 0.031743, do: surge, sites: [0-2, 4], uplink_load: 0.5, downlink_load: 1, for_s: 0.002082}
  - {at_s: 0.054509, do: pause, node: busiest, for_s: 0.002437}
  - {at_s: 0.058481, do: pause, node: upper-0, for_s: 0.341775}
  - {at_s: 0.061698, do: reboot, node: server-4, state: empty, for_s: 0.0004}
  - {at_s: 0.061702, do: reboot, node: server-0, state: empty, for_s: 0.003965}
  - {at_s: 0.061704, do: reboot, node: server-1, state: old, age_s: 0.003579, for_s: 0.003693}
  - {at_s: 0.061706, do: reboot, node: server-6, state: old, age_s: 0.005072, for_s: 0.003866}
  - {at_s: 0.061707, do: reboot, node: server-3, state: empty, for_s: 0.014407}
  - {at_s: 0.061718, do: kill, node: server-5, for_s: 0.001324}
  - {at_s: 0.061747, do: reboot, node: server-2, state: empty, for_s: 0.028212}
  - {at_s: 0.129902, do: impair, links: pool, loss: 0.019, duplicate: 0, corrupt: 0.055, misroute: 0.014, jitter_us: 0, for_s: 0.044238}
  - {at_s: 0.161481, do: impair, links: pool, loss: 0, duplicate: 0, corrupt: 0.012, misroute: 0.007, jitter_us: 0, gbps: 0.1, for_s: 0.003409}
  - {at_s: 0.161665, do: pause, node: busiest, for_s: 0.027141}
  - {at_s: 0.162631, do: pause, node: server-0, for_s: 0.031352}
  - {at_s: 0.269226, do: reboot, node: upper-0, state: old, age_s: 0.000934, for_s: 0.004785}
  - {at_s: 0.269235, do: kill, node: site-5, for_s: 0.018594}
  - {at_s: 0.26932, do: reboot, node: server-5, state: old, age_s: 0.25189, for_s: 0.003332}
  - {at_s: 0.269347, do: reboot, node: server-6, state: empty, for_s: 0.000595}
  - {at_s: 0.269348, do: kill, node: site-0, for_s: 0.00355}
  - {at_s: 0.269362, do: reboot, node: site-3, state: old, age_s: 0.000518, for_s: 0.000596}
  - {at_s: 0.269386, do: kill, node: site-1, for_s: 0.007536}
  - {at_s: 0.269391, do: reboot, node: server-0, state: old, age_s: 0.011855, for_s: 0.007855}
  - {at_s: 0.269403, do: reboot, node: site-4, state: old, age_s: 0.042392, for_s: 0.017272}
  - {at_s: 0.269428, do: reboot, node: server-2, state: empty, for_s: 0.004902}
  - {at_s: 0.269444, do: kill, node: site-2, for_s: 0.002661}
  - {at_s: 0.269457, do: kill, node: server-3, for_s: 0.02266}
  - {at_s: 0.269559, do: reboot, node: server-4, state: empty, for_s: 0.003171}
  - {at_s: 0.269718, do: reboot, node: server-1, state: old, age_s: 0.005806, for_s: 0.030805}
  - {at_s: 0.284022, do: drain, node: server-3, for_s: 0.009578}
  - {at_s: 0.285194, do: kill, node: busiest, for_s: 0.000338}
  - {at_s: 0.315508, do: impair, links: all, loss: 0, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 1457, for_s: 0.000138}
  - {at_s: 0.315645, do: kill, node: server-3, for_s: 0.001381}
  - {at_s: 0.323151, do: kill, node: server-0, for_s: 0.002129}
  - {at_s: 0.323151, do: reboot, node: server-1, state: empty, for_s: 0.007842}
  - {at_s: 0.323151, do: reboot, node: server-2, state: empty, for_s: 0.005539}
  - {at_s: 0.323151, do: reboot, node: server-3, state: empty, for_s: 0.009673}
  - {at_s: 0.323151, do: reboot, node: server-4, state: empty, for_s: 0.031581}
  - {at_s: 0.323151, do: reboot, node: server-5, state: empty, for_s: 0.007696}
  - {at_s: 0.323151, do: reboot, node: server-6, state: old, age_s: 0.008679, for_s: 0.025146}
  - {at_s: 0.323151, do: reboot, node: site-1, state: empty, for_s: 0.012885}
  - {at_s: 0.323151, do: reboot, node: site-4, state: empty, for_s: 0.001582}
  - {at_s: 0.324234, do: reboot, node: site-1, state: old, age_s: 0.001477, for_s: 0.003294}
  - {at_s: 0.346817, do: impair, links: all, loss: 0.2, duplicate: 0, corrupt: 0, misroute: 0, jitter_us: 1618, for_s: 0.000291}
  - {at_s: 0.347107, do: kill, node: server-2, for_s: 0.091151}
  - {at_s: 0.355611, do: clock, offset_us: -18020, node: site-1, for_s: 0.044626}
  - {at_s: 0.355612, do: impair, links: fronthaul, loss: 0.267, duplicate: 0.116, corrupt: 0.081, misroute: 0.257, jitter_us: 0, for_s: 0.000468}
  - {at_s: 0.392197, do: reboot, node: site-1, state: old, age_s: 0.000625, for_s: 0.008566}
  - {at_s: 0.498258, do: surge, sites: 0-5, uplink_load: 0.5, downlink_load: 0.5}
