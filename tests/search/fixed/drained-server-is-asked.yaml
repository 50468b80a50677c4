seed: 7002003
time_scale: 1
duration_s: 0.311579
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 51
  users: 16
  antennas: 1
  tdd: DSUUU
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 4000
  plan_lead_slots: 2
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 2
  policy: pooled
  port_gbps: 100
  silence_us: 150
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
  us_per_block: 60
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
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 5
  errors: 0
traffic:
  uplink_load: 0.06
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  shared_storage: false
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.026176, do: pool, change: remove, nodes: [server-1], force: true}
  - {at_s: 0.046583, do: reboot, node: site-0, state: old, age_s: 0.001701, for_s: 0.016078}
  - {at_s: 0.066036, do: pool, change: drain, nodes: [server-1, server-3], force: false}
  - {at_s: 0.068364, do: pool, change: add, nodes: [server-1], force: false}
  - {at_s: 0.068418, do: reboot, node: upper-0, state: empty, for_s: 0.038847}
