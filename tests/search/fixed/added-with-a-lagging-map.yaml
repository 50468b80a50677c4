# Two servers that the upper node reads as removed are added beyond a split, and must start with that map.
seed: 700000776
time_scale: 1
duration_s: 0.411135
sites: 2
carriers_per_site: 2
cells: none
carrier:
  prbs: 51
  users: 16
  antennas: 4
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2500
  plan_lead_slots: 2
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 2
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: off
  after_ms: 0
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 10.8
  site_gbps: 25
  distance_km: 15
  mtu: 1500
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
  delay_ms: 100
  errors: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: 0.007633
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
  - {at_s: 0.033475, do: lag_map, nodes: [upper-1, server-0, server-1, server-2, server-3, site-1], age_s: 0.096646, for_s: 0.136412}
  - {at_s: 0.054987, do: pool, change: remove, nodes: [server-0, server-1], force: true}
  - {at_s: 0.109508, do: partition, nodes: [upper-1, server-3, server-2], from: [server-0, server-1], one_way: false, for_s: 0.079526}
  - {at_s: 0.109508, do: partition, nodes: [upper-1, server-3, server-2], from: [site-1], one_way: false, for_s: 0.034706}
  - {at_s: 0.109757, do: pool, change: add, nodes: [server-0, server-1], force: false}
  - {at_s: 0.143805, do: reboot, node: site-1, state: empty, for_s: 0.001414}
