# An upper node pauses while it asks about a ledger, and another takes the site and serves it.
seed: 811007485
time_scale: 1
duration_s: 0.074928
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
  processes: 16
  max_transmissions: 4
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 4
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 3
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
  target_bler: 0.01
  user_stay_s: 0.027718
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
  - {at_s: 0.01034, do: restore, node: server-3, age_s: 0.014627, for_s: 0.002194}
  - {at_s: 0.010431, do: restore, node: server-1, age_s: 0.007896, for_s: 0.034024}
  - {at_s: 0.024137, do: pool, change: move, nodes: [site-2], to: upper-0, force: false}
  - {at_s: 0.030158, do: pause, node: upper-0, for_s: 0.054065}
