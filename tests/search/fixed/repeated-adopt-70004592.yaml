seed: 70004592
time_scale: 1
duration_s: 0.045965
sites: 3
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,1,15,0.5,0,15,FDD,1,2,pool
  "site-1",24,1,15,0.5,0,30,TDD,1,1,pool
  "site-2",24,2,15,0.5,0,30,TDD,2,3,pool
carrier:
  prbs: 24
  users: 4
  antennas: 2
  scs_khz: 15
  ul_layers: 2
  dl_layers: 3
  block_check: pool
  tdd: DSUUU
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
  after_ms: 5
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
  delay_ms: 10
  errors: 0
traffic:
  uplink_load: 0.33999999999999997
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 0
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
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
  - {at_s: 0.005632, do: pool, change: move, nodes: [site-2], to: upper-1, force: false}
  - {at_s: 0.00784, do: restore, node: upper-2, age_s: 0.017197, for_s: 0.019885}
  - {at_s: 0.025965, do: cut_map, nodes: [upper-1], for_s: 0.028946}
