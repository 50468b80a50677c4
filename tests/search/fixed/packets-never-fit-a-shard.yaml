# A wide block's packets are more than a slow shard ever takes. It must not hold its carrier for 255 slots.
seed: 6301104
time_scale: 1
duration_s: 0.237836
sites: 1
carriers_per_site: 1
cells: none
carrier:
  prbs: 106
  users: 8
  antennas: 4
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 4000
  plan_lead_slots: 2
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 4
pool:
  servers: 7
  cores_per_server: 4
  shards: auto
  domains: 3
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 0.103515625
  sharing: false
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
  gbps: 400
  site_gbps: 25
  distance_km: 1
  mtu: 1280
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 16
  buffer_kb: 1024
channel:
  model: flat
  doppler_hz: 0
  offset_hz: 0
  delay_ns: 0
disk:
  delay_ms: 100
  errors: 0.3
traffic:
  uplink_load: 0.1
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.063284
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: true
  slowdown: 2
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.026861, do: kill, node: site-0, for_s: 0.000115}
  - {at_s: 0.197836, do: surge, sites: 0, uplink_load: 0.5, downlink_load: 0.5}
