seed: 55101638
time_scale: 1
duration_s: 0.54523
sites: 3
carriers_per_site: 2
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,1,15,0.5,0,15,FDD,1,2,pool
  "site-0",24,1,15,0.5,0,30,TDD,1,4,crc
  "site-1",24,1,15,0.30763490496278173,0,30,FDD,1,3,pool
  "site-1",24,4,15,0.5,0,30,TDD,1,4,pool
  "site-2",24,2,15,0.5,0,15,FDD,2,2,pool
  "site-2",24,2,15,0.25,0,30,FDD,2,2,pool
carrier:
  prbs: 24
  users: 16
  antennas: 4
  scs_khz: 15
  ul_layers: 2
  dl_layers: 4
  block_check: crc
  tdd: DDDSU
radio:
  combining: pool
  hands_over: slots
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 32
  max_transmissions: unlimited
downlink:
  lead_slots: 4
  advance_us: 50
pool:
  servers: 7
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: 1024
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
  gbps: 400
  site_gbps: 25
  distance_km: 15
  mtu: 1280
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
  delay_ms: 100
  errors: 0.3
traffic:
  uplink_load: 0.2515269809925564
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  whole_pdsch_share: 0
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: fapi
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
  - {at_s: 0.035179, do: pool, change: remove, nodes: [site-1], force: true}
  - {at_s: 0.102424, do: cut_map, nodes: [upper-0], for_s: 0.155536}
  - {at_s: 0.156565, do: reboot, node: upper-0, state: empty, for_s: 0.001224}
