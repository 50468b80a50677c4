seed: 98108476
time_scale: 1
duration_s: 2.71
sites: 1
carriers_per_site: 1
cells: none
carrier:
  prbs: 11
  users: 4
  antennas: 2
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 2
downlink:
  lead_slots: 3
pool:
  servers: 2
  cores_per_server: 32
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
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 2.8
  site_gbps: 25
  distance_km: 15
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 9
  buffer_kb: 1024
channel:
  model: tdla30
  doppler_hz: 100
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.01
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: true
  slowdown: 2
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 2.56, do: replay, age_s: 2.56, for_s: 0.05}
  - {at_s: 2.560063, do: reboot, node: upper-0, state: old, age_s: 0.353446, for_s: 0.01072}
  - {at_s: 2.560063, do: reboot, node: server-1, state: empty, for_s: 0.009111}
  - {at_s: 2.560074, do: reboot, node: site-0, state: empty, for_s: 0.044144}
  - {at_s: 2.56434, do: reboot, node: server-0, state: empty, for_s: 7.9e-05}
