seed: 81033545
time_scale: 1
duration_s: 0.144322
sites: 3
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,2,15,0.0909154481526966,0,15,FDD,2,2,pool
  "site-1",24,1,15,0.03564125046527202,0,30,FDD,1,2,pool
  "site-2",24,2,15,0.1378020509167594,0,15,FDD,2,2,crc
carrier:
  prbs: 24
  users: 2
  antennas: 2
  scs_khz: 15
  ul_layers: 2
  dl_layers: 2
  block_check: crc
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
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 2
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
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.07500000000000001
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 0
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.01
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
  - {at_s: 0.021925, do: partition, nodes: [server-0], from: [upper-1], one_way: false, for_s: 0.152091}
  - {at_s: 0.028545, do: replace, nodes: [site-2, server-0, upper-1], then: visit, shares: false, reaches_map: false, node: server-1, state: empty, for_s: 0.117894}
  - {at_s: 0.028673, do: replace, nodes: [site-2, server-1, upper-1], then: visit, shares: false, reaches_map: false, node: server-0, state: empty, for_s: 0.117894}
  - {at_s: 0.071947, do: replace, nodes: [server-0, server-1], then: visit, shares: false, reaches_map: true, node: site-1, state: empty, for_s: 0.151245}
  - {at_s: 0.137295, do: reboot, node: upper-0, state: empty, for_s: 0.013449}
