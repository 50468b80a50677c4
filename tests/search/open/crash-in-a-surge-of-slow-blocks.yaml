# Seed 510001201 of the surges: a server crashes 4 ms into a surge, with code blocks of 297 us.
seed: 510001203
time_scale: 1
duration_s: 0.08
sites: 98
carriers_per_site: 1
cells: none
carrier:
  prbs: 273
  users: 64
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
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
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 3
  cores_per_server: 56
  shards: auto
  domains: hosts
  uppers: 2
  dus: false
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
  us_per_block: 297.3
  spread: 0.3
fronthaul:
  gbps: 348.8
  site_gbps: 25
  distance_km: 15
  mtu: 32924
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
  buffer_kb: 1024
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.1
  downlink_load: 0.06
  site_skew: 0
  user_skew: 1
  small_share: 0.05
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
  ends: rig
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.035836, do: surge, sites: 81, uplink_load: 1, for_s: 0.022908}
  - {at_s: 0.039366, do: kill, node: server-0, for_s: 0.010795}
