# V307: an upper node orphans a generation that it never synced, and its next life gives that to the site.
seed: 35000734
time_scale: 1
duration_s: 0.222755
sites: 1
carriers_per_site: 1
cells: none
carrier:
  prbs: 11
  users: 1
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
  block_check: pool
  tdd: none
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
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: off
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 5
  spread: 0.3
fronthaul:
  gbps: 0.9
  site_gbps: 25
  distance_km: 1
  mtu: 9000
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
  delay_ms: 100
  errors: 0
traffic:
  uplink_load: 0.4
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  whole_pdsch_share: 1
  burst_slots: 3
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
  - {at_s: 0.015696, do: reboot, node: site-0, state: empty, for_s: 0.012298}
  - {at_s: 0.029866, do: full_disk, node: upper-0, for_s: 0.05247}
  - {at_s: 0.061611, do: kill, node: site-0, for_s: 0.001106}
  - {at_s: 0.068321, do: reboot, node: upper-0, state: old, age_s: 0.055001, for_s: 0.02261}
