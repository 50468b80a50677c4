# Seed 92400016: a site is drained and added while the run before its reboot is unsettled.
seed: 92400016
time_scale: 1
duration_s: 0.321313
sites: 1
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util,scs_khz,duplex,ul_layers,dl_layers,block_check
  "site-0",51,1,15,0.2,0.04,15,FDD,1,3,pool
carrier:
  prbs: 51
  users: 1
  antennas: 1
  scs_khz: 15
  ul_layers: 1
  dl_layers: 3
  block_check: pool
  tdd: DU
radio:
  combining: radio
  hands_over: slots
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2150
  plan_lead_slots: 2
  soft_state_ms: 100
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 5
  cores_per_server: 2
  shards: auto
  domains: hosts
  uppers: 1
  dus: false
  shared_storage: false
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 0.828125
  sharing: true
  soft_state: samples
  ack_after: memory
  placement: load
spool:
  mb: 0.25
  after_ms: 0
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 60
  spread: 0.3
fronthaul:
  gbps: 5.8
  site_gbps: 25
  buffer_kb: 1024
  distance_km: 15
  mtu: 1500
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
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
  uplink_load: 0.2
  downlink_load: 0.04
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  whole_pdsch_share: 0
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.02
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
  - {at_s: 0.138081, do: reboot, node: site-0, state: empty, for_s: 0.00329}
  - {at_s: 0.144219, do: pool, change: remove, nodes: [server-0], force: true}
  - {at_s: 0.14441, do: reboot, node: server-1, state: old, age_s: 0.035345, for_s: 0.019648}
  - {at_s: 0.1467, do: pool, change: drain, nodes: [site-0], force: false}
  - {at_s: 0.162895, do: pool, change: add, nodes: [server-0, site-0], force: false}
