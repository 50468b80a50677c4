# Seed 614000194: a site that has just been added crashes, with its upper node and two servers.
seed: 614000194
time_scale: 1
duration_s: 0.306162
sites: 2
carriers_per_site: 2
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",51,2,30,0.04518742055507706,0.06024989407343609,30,TDD,2,1,pool
  "site-0",51,4,30,0.004518742055507706,0.0030124947036718045,30,FDD,4,4,pool
  "site-1",51,2,30,0.05962515888984587,0.0050591043906535885,30,TDD,2,4,pool
carrier:
  prbs: 51
  users: 1
  antennas: 4
  scs_khz: 30
  ul_layers: 4
  dl_layers: 4
  block_check: pool
  tdd: DDDSU
radio:
  combining: radio
  hands_over: slots
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2600
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 4
  advance_us: 50
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: 3
  uppers: 1
  dus: false
  shared_storage: false
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 256
  sharing: true
  soft_state: samples
  ack_after: memory
  placement: load
spool:
  mb: 1024
  after_ms: 20
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 1.875
  spread: 0.3
fronthaul:
  gbps: 219.2
  site_gbps: 25
  buffer_kb: 1024
  distance_km: 30
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 16
  driver: memif
cells_read: {site: "site", prbs: "prbs", antennas: "antennas", fibre_km: "fibre_km", ul_prb_util: "ul_prb_util", dl_prb_util: "dl_prb_util", scs_khz: "scs_khz", duplex: "duplex", ul_layers: "ul_layers", dl_layers: "dl_layers", block_check: "block_check"}
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  sync_us: 1000
  mb_per_s: 500
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.011506247351835901
  downlink_load: 0.010362487641900876
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  whole_pdsch_share: 0.5
  burst_slots: 3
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
  - {at_s: 0, do: pool, change: spare, nodes: [site-0], force: false}
  - {at_s: 0.030124, do: pool, change: add, nodes: [site-0], force: false}
  - {at_s: 0.038151, do: kill, node: upper-0, for_s: 0.061084}
  - {at_s: 0.059513, do: kill, node: site-0, for_s: 0.110787}
  - {at_s: 0.061182, do: kill, node: server-3, for_s: 5.6e-05}
  - {at_s: 0.061195, do: reboot, node: server-2, state: empty, for_s: 0.001255}
