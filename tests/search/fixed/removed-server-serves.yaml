seed: 7001138
time_scale: 1
duration_s: 0.267994
sites: 3
carriers_per_site: 2
cells: none
carrier:
  prbs: 24
  users: 16
  antennas: 1
  tdd: DU
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: false
  soft_state: samples
  placement: load
spool:
  mb: off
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
  uplink_load: 0.1
  downlink_load: 0.01
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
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
  - {at_s: 0.040456, do: pool, change: remove, nodes: [server-1, server-2], force: true}
  - {at_s: 0.040867, do: lag_map, nodes: [upper-0, server-0, server-1, server-2, server-3, site-0], age_s: 0, for_s: 0.094298}
  - {at_s: 0.040867, do: partition, nodes: [upper-0, server-3, server-0], from: [server-1, server-2], one_way: false, for_s: 0.076083}
  - {at_s: 0.040867, do: partition, nodes: [upper-0, server-3, server-0], from: [site-0], one_way: false, for_s: 0.058581}
  - {at_s: 0.04385, do: pool, change: add, nodes: [server-1, server-2], force: false}
  - {at_s: 0.099419, do: reboot, node: site-0, state: empty, for_s: 0.002425}
