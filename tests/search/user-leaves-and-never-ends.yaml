seed: 173500838
time_scale: 1
duration_s: 0.351559
sites: 3
carriers_per_site: 1
cells: none
carrier:
  prbs: 11
  users: 1
  antennas: 4
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
  block_check: pool
  tdd: none
radio:
  combining: pool
  hands_over: slots
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 4000
  plan_lead_slots: 3
  soft_state_ms: 100
  processes: 8
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 2
  dus: false
  policy: pooled
  port_gbps: 100
  silence_us: 600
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
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 400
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
  model: tdlc300
  doppler_hz: 10
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 5
  errors: 0
traffic:
  uplink_load: 0.03
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  whole_pdsch_share: 1
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.043646
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: fapi
  shared_storage: true
  ends: rig
  bundles: true
  core_stalls: true
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 40
  stall_us: 500
planted_bug: none
events:
  - {at_s: 0.083361, do: partition, nodes: [upper-1, server-1, server-2], from: [server-3, server-0], one_way: false, for_s: 0.048488}
  - {at_s: 0.115358, do: reboot, node: site-1, state: empty, for_s: 0.005927}
  - {at_s: 0.134491, do: kill, node: site-0, for_s: 0.071103}
  - {at_s: 0.145985, do: pool, change: remove, nodes: [server-1, server-2], force: true}
  - {at_s: 0.146041, do: partition, nodes: [upper-0, server-3, server-0], from: [site-2], one_way: false, for_s: 0.040768}
  - {at_s: 0.184523, do: kill, node: upper-0, for_s: 0.026571}
  - {at_s: 0.184552, do: reboot, node: site-2, state: empty, for_s: 0.00402}
  - {at_s: 0.311559, do: surge, sites: 0-2, uplink_load: 0.5, downlink_load: 0.5}
