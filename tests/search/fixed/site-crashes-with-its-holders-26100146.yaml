seed: 26100146
time_scale: 1
duration_s: 2.71
sites: 1
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",51,2,15,0.005,0.015,30,FDD,2,4,pool
carrier:
  prbs: 51
  users: 16
  antennas: 2
  scs_khz: 30
  ul_layers: 2
  dl_layers: 4
  block_check: pool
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
  processes: 8
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 2
  cores_per_server: 3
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
  gbps: 200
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
  errors: 0
traffic:
  uplink_load: 0.005
  downlink_load: 0.015
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  whole_pdsch_share: 0
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.003096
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
  - {at_s: 0.332197, do: kill, node: site-0, for_s: 0.002915}
  - {at_s: 0.332199, do: reboot, node: server-0, state: old, age_s: 0.076456, for_s: 0.000143}
  - {at_s: 0.332199, do: kill, node: server-1, for_s: 0.009142}
