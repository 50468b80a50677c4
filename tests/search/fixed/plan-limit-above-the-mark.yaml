seed: 603053
time_scale: 1
duration_s: 0.205871
sites: 6
carriers_per_site: 2
cells: none
carrier:
  prbs: 24
  users: 8
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 2
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 0.046875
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
  kind: tunable
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 15
  mtu: 60000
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
  delay_ms: 5
  errors: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0, do: kill, node: upper-0, for_s: 0.083722}
  - {at_s: 0.008, do: kill, node: server-4, for_s: 0.040881}
  - {at_s: 0.008, do: reboot, node: server-0, state: old, age_s: 0.007229, for_s: 0.027063}
  - {at_s: 0.008, do: reboot, node: server-1, state: old, age_s: 0.006405, for_s: 0.016624}
  - {at_s: 0.008, do: kill, node: server-2, for_s: 0.002058}
  - {at_s: 0.008, do: kill, node: server-3, for_s: 0.003357}
  - {at_s: 0.009106, do: partition, nodes: [server-1, server-2, server-0, upper-0], from: [server-3, server-4, site-0, site-1, site-2, site-3, site-4, site-5], one_way: false, for_s: 0.016149}
  - {at_s: 0.025255, do: partition, nodes: [server-1, server-2, server-0, site-0, upper-0], from: [server-3, server-4, site-1, site-2, site-3, site-4, site-5], one_way: false, for_s: 0.011838}
  - {at_s: 0.035063, do: reboot, node: server-1, state: old, age_s: 0.006225, for_s: 0.001905}
  - {at_s: 0.036787, do: reboot, node: site-2, state: empty, for_s: 0.023009}
  - {at_s: 0.037155, do: kill, node: site-3, for_s: 0.004355}
  - {at_s: 0.044168, do: kill, node: busiest, for_s: 0.000135}
  - {at_s: 0.063117, do: reboot, node: site-0, state: empty, for_s: 0.002015}
  - {at_s: 0.078722, do: kill, node: busiest, for_s: 0.12715}
  - {at_s: 0.165871, do: surge, sites: 0-5, uplink_load: 0.5, downlink_load: 0.5}
