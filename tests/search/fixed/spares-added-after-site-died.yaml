seed: 700000609
time_scale: 1
duration_s: 0.198344
sites: 1
carriers_per_site: 1
cells: none
carrier:
  prbs: 51
  users: 1
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 5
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
  mb: 1024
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
  gbps: 1.8
  site_gbps: 25
  distance_km: 15
  mtu: 60000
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
  uplink_load: 0.4
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 2
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0, do: pool, change: spare, nodes: [server-0, server-4], force: false}
  - {at_s: 0.062587, do: reboot, node: site-0, state: old, age_s: 0.013471, for_s: 0.024553}
  - {at_s: 0.066334, do: pool, change: add, nodes: [server-0, server-4], force: false}
