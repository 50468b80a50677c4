seed: 81013509
time_scale: 1
duration_s: 0.175021
sites: 3
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 2
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
  block_check: pool
  tdd: none
radio:
  combining: pool
  hands_over: slots
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 4
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 3
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 3
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: 1024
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
  uplink_load: 0.5
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 0
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: rig
  shared_storage: true
  ends: witness
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.007334, do: cut_map, nodes: [server-1], for_s: 0.166687}
  - {at_s: 0.007413, do: pool, change: remove, nodes: [server-1], force: true}
  - {at_s: 0.023762, do: replace, nodes: [server-1, server-2, site-2], then: visit, shares: false, reaches_map: false, node: server-0, state: old, age_s: 0.002256, for_s: 0.112511}
  - {at_s: 0.056935, do: replace, nodes: [site-1, server-0], then: stop, shares: false, reaches_map: false, node: server-2, state: old, age_s: 0.00044, for_s: 0.139441}
  - {at_s: 0.10331, do: reboot, node: site-2, state: empty, for_s: 0.011797}
