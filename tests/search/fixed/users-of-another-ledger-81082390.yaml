seed: 81082390
time_scale: 1
duration_s: 0.498137
sites: 2
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,2,15,0.12049978814687218,0,15,FDD,2,1,pool
  "site-1",24,2,15,0.07950021185312783,0,30,TDD,2,4,pool
carrier:
  prbs: 24
  users: 2
  antennas: 2
  scs_khz: 15
  ul_layers: 2
  dl_layers: 4
  block_check: pool
  tdd: DU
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
  servers: 4
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  dus: false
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
  us_per_block: 15
  spread: 0.3
fronthaul:
  gbps: 200
  site_gbps: 25
  distance_km: 15
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
  buffer_kb: 1024
cells_read: {site: "site", prbs: "prbs", antennas: "antennas", fibre_km: "fibre_km", ul_prb_util: "ul_prb_util", dl_prb_util: "dl_prb_util", scs_khz: "scs_khz", duplex: "duplex", ul_layers: "ul_layers", dl_layers: "dl_layers", block_check: "block_check"}
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 3
  errors: 0
traffic:
  uplink_load: 0.06666666666666668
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
  - {at_s: 0.019952, do: partition, nodes: [site-1], from: [upper-0], one_way: false, for_s: 0.229122}
  - {at_s: 0.02103, do: pool, change: remove, nodes: [site-1], force: true}
  - {at_s: 0.245832, do: pool, change: add, nodes: [site-1], force: false}
  - {at_s: 0.245942, do: replace, nodes: [server-0, server-1, server-2, server-3], then: visit, shares: false, reaches_map: false, node: upper-0, state: old, age_s: 0.001398, for_s: 0.129808}
