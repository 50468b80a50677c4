seed: 81016052
time_scale: 1
duration_s: 0.194863
sites: 2
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,1,15,0.5,0,30,FDD,1,2,crc
  "site-1",24,2,15,0.5,0,30,FDD,1,2,pool
carrier:
  prbs: 24
  users: 1
  antennas: 2
  scs_khz: 30
  ul_layers: 1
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
  us_per_block: 30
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
  uplink_load: 0.5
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
  - {at_s: 0.020157, do: replace, nodes: [site-1, server-0, upper-1], then: visit, shares: false, reaches_map: false, node: server-2, state: empty, for_s: 0.11775}
  - {at_s: 0.020226, do: replace, nodes: [site-1, server-2, upper-1], then: visit, shares: false, reaches_map: false, node: server-0, state: empty, for_s: 0.11775}
  - {at_s: 0.020698, do: replace, nodes: [site-1, server-2, server-0], then: visit, shares: true, reaches_map: false, node: upper-1, state: old, age_s: 0.023489, for_s: 0.11775}
  - {at_s: 0.11874, do: pool, change: drain, nodes: [upper-0], force: false}
  - {at_s: 0.11994, do: kill, node: upper-0, for_s: 0.021172}
  - {at_s: 0.157943, do: kill, node: upper-0, for_s: 0.011786}
  - {at_s: 0.160757, do: reboot, node: site-0, state: empty, for_s: 0.001246}
  - {at_s: 0.160847, do: kill, node: server-2, for_s: 0.139928}
  - {at_s: 0.160871, do: kill, node: server-1, for_s: 0.110349}
  - {at_s: 0.164132, do: kill, node: server-0, for_s: 0.102276}
