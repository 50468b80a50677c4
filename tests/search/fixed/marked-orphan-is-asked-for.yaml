# An upper node with an old map orphans users that the site's next run has kept, and is then restarted (U165).
seed: 677
time_scale: 1
duration_s: 0.329258
sites: 2
carriers_per_site: 2
cells: none
carrier:
  prbs: 51
  users: 16
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
  block_check: pool
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 32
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
  held_mb: 0.828125
  sharing: false
  soft_state: samples
  placement: load
spool:
  mb: 1
  after_ms: 20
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
  small_share: 0.5
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: rig
  shared_storage: true
  ends: rig
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.036156, do: pool, change: remove, nodes: [site-0], force: true}
  - {at_s: 0.079786, do: lag_map, nodes: [upper-0, server-1], age_s: 0, for_s: 0.149472}
  - {at_s: 0.080107, do: pool, change: add, nodes: [site-0], force: false}
  - {at_s: 0.102594, do: partition, nodes: [site-0], from: [upper-0], one_way: false, for_s: 0.106607}
  - {at_s: 0.212313, do: kill, node: upper-0, for_s: 0.002383}
