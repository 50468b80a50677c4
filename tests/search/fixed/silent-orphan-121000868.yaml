seed: 121000868
time_scale: 1
duration_s: 0.380134
sites: 3
carriers_per_site: 2
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",11,1,1,0.05454926889161795,0.1818308963053932,15,FDD,1,2,pool
  "site-0",11,2,1,0.013637317222904488,0.0454577240763483,30,FDD,2,4,pool
  "site-1",11,2,1,0.04134061527502781,0.1378020509167594,30,TDD,2,4,pool
  "site-1",11,2,1,0.04134061527502781,0.1378020509167594,15,FDD,2,4,pool
  "site-2",11,2,1,0.02138475027916321,0.09504333457405872,30,TDD,2,3,crc
  "site-2",11,1,1,0.04276950055832642,0.1425650018610881,15,FDD,1,2,pool
carrier:
  prbs: 11
  users: 2
  antennas: 2
  scs_khz: 15
  ul_layers: 2
  dl_layers: 4
  block_check: crc
  tdd: DU
radio:
  combining: pool
  hands_over: slots
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  dus: false
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: false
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
  distance_km: 1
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
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.025406598302774686
  downlink_load: 0.08732875363630616
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  whole_pdsch_share: 0.5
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
  - {at_s: 0.045695, do: pool, change: drain, nodes: [server-0], force: false}
  - {at_s: 0.060466, do: kill, node: site-2, for_s: 0.021476}
  - {at_s: 0.094706, do: reboot, node: upper-0, state: old, age_s: 0.002129, for_s: 0.014766}
  - {at_s: 0.122219, do: reboot, node: site-2, state: empty, for_s: 0.022006}
