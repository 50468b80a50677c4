seed: 1100238
time_scale: 1
duration_s: 0.280447
sites: 4
carriers_per_site: 4
cells: none
carrier:
  prbs: 51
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
  processes: 8
downlink:
  lead_slots: 3
pool:
  servers: 3
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 2
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: off
  after_ms: 20
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 57
  spread: 0.3
fronthaul:
  gbps: 100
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
  uplink_load: 0.1
  downlink_load: 0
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
  shared_storage: false
  phy: modelled
  bundles: false
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.087949, do: partition, nodes: [server-0, site-0, site-2, upper-0, upper-1], from: [server-1, server-2, site-1, site-3], one_way: false, for_s: 0.0466}
  - {at_s: 0.240447, do: surge, sites: 0-3, uplink_load: 0.5, downlink_load: 0.5}
