seed: 7001550
time_scale: 1
duration_s: 0.298743
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 16
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 4000
  plan_lead_slots: 3
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: 2
  uppers: 2
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: false
  soft_state: samples
  placement: load
spool:
  mb: 1024
  after_ms: 0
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
  mtu: 4000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 12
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
  uplink_load: 0.1
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  shared_storage: false
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.024544, do: reboot, node: server-2, state: empty, for_s: 0.020147}
  - {at_s: 0.04469, do: pool, change: remove, nodes: [server-2], force: true}
  - {at_s: 0.088783, do: partition, nodes: [upper-1, server-1, server-3], from: [server-2, server-0], one_way: false, for_s: 0.092066}
  - {at_s: 0.088783, do: partition, nodes: [upper-1, server-1, server-3], from: [site-1], one_way: false, for_s: 0.041686}
  - {at_s: 0.130309, do: reboot, node: site-1, state: empty, for_s: 0.009248}
  - {at_s: 0.18297, do: reboot, node: server-0, state: empty, for_s: 0.003038}
