# Seed 812029795: a site is replaced for 3 ms, and its upper node crashes just after.
seed: 812029795
time_scale: 1
duration_s: 0.051746
sites: 1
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
  max_transmissions: 4
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 3
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  dus: false
  shared_storage: false
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  ack_after: memory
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
  buffer_kb: 1024
  distance_km: 15
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
  driver: memif
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  sync_us: 1000
  mb_per_s: 500
  delay_ms: 10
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
  - {at_s: 0.021841, do: replace, nodes: [server-1], then: visit, shares: false, reaches_map: false, node: site-0, state: empty, for_s: 0.002965}
  - {at_s: 0.03235, do: kill, node: upper-0, for_s: 0.037785}
