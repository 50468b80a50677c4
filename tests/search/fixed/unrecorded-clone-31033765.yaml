seed: 31033765
time_scale: 1
duration_s: 0.037266
sites: 1
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",24,1,15,0.25,0,30,TDD,1,3,pool
carrier:
  prbs: 24
  users: 4
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 3
  block_check: pool
  tdd: DDDSU
radio:
  combining: pool
  hands_over: slots
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 4
  max_transmissions: 4
downlink:
  lead_slots: 3
pool:
  servers: 3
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
  gbps: 100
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
  uplink_load: 0.05000000000000001
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 0
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.030387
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
  - {at_s: 0.005502, do: reboot, node: upper-0, state: empty, for_s: 0.009898}
  - {at_s: 0.011675, do: replace, then: visit, shares: false, reaches_map: true, node: site-0, state: old, age_s: 0.000363, for_s: 0.029262}
  - {at_s: 0.018923, do: reboot, node: upper-0, state: empty, for_s: 0.027266}
  - {at_s: 0.02834, do: reboot, node: site-0, state: empty, for_s: 0.02062}
  - {at_s: 0.029647, do: reboot, node: server-0, state: empty, for_s: 0.105577}
  - {at_s: 0.029837, do: reboot, node: server-1, state: empty, for_s: 0.024196}
