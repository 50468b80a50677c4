# V307: a removed site's users are orphaned by the upper node that took the site over.
seed: 42001148
time_scale: 1
duration_s: 0.55155
sites: 2
carriers_per_site: 2
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",51,1,15,0.31800084741251133,0.007950021185312784,30,TDD,1,2,crc
  "site-0",51,4,15,0.31800084741251133,0.005300014123541856,30,TDD,1,3,pool
  "site-1",51,2,15,0.24099957629374438,0.012049978814687218,30,TDD,2,2,pool
  "site-1",15,4,15,0.24099957629374438,0.008033319209791478,30,TDD,2,3,pool
carrier:
  prbs: 51
  users: 2
  antennas: 4
  scs_khz: 30
  ul_layers: 2
  dl_layers: 3
  block_check: crc
  tdd: DDDSU
radio:
  combining: pool
  hands_over: slots
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 32
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 5
  cores_per_server: 1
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
  us_per_block: 15
  spread: 0.3
fronthaul:
  gbps: 14.4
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
  delay_ms: 5
  errors: 0
traffic:
  uplink_load: 0.05755006960888487
  downlink_load: 0.0050385732444553815
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  whole_pdsch_share: 1
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.02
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
  - {at_s: 0.113723, do: reboot, node: upper-1, state: empty, for_s: 0.031656}
  - {at_s: 0.161037, do: pool, change: drain, nodes: [site-1], force: false}
  - {at_s: 0.161037, do: lag_map, nodes: [server-0, site-1], age_s: 0.006277, for_s: 0.290513}
  - {at_s: 0.161038, do: pool, change: remove, nodes: [site-1], force: false}
