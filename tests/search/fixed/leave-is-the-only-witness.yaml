# The site repeats only a Leave to a restarted upper node, which must confirm that user's last blocks.
seed: 31005963
time_scale: 1
duration_s: 0.08
sites: 2
carriers_per_site: 3
cells: none
carrier:
  prbs: 51
  users: 16
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 3
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: off
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 1.7
  site_gbps: 25
  distance_km: 15
  mtu: 9000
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
  errors: 0
traffic:
  uplink_load: 0.4
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.008975
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.000296, do: impair, links: fronthaul, loss: 0, duplicate: 0.005, corrupt: 0, misroute: 0.023, jitter_us: 3481, for_s: 0.001616}
  - {at_s: 0.002286, do: impair, links: pool, loss: 0, duplicate: 0, corrupt: 0, misroute: 0.018, jitter_us: 0, for_s: 0.001143}
  - {at_s: 0.002744, do: partition, nodes: [server-1, server-0, upper-0], one_way: false, for_s: 0.001135}
  - {at_s: 0.007703, do: kill, node: site-0, for_s: 0.001031}
  - {at_s: 0.037206, do: impair, links: all, loss: 0.089, duplicate: 0, corrupt: 0.177, misroute: 0, jitter_us: 0, for_s: 0.001574}
  - {at_s: 0.052289, do: kill, node: site-0, for_s: 0.001214}
  - {at_s: 0.061543, do: kill, node: upper-0, for_s: 0.001388}
