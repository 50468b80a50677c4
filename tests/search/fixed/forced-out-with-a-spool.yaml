# Holders that were removed by force return with their spools, after the loss has been named.
seed: 700051603
time_scale: 1
duration_s: 0.308886
sites: 2
carriers_per_site: 2
cells: none
carrier:
  prbs: 24
  users: 2
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2500
  plan_lead_slots: 3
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
  silence_us: 600
  held_mb: 256
  sharing: true
  soft_state: samples
  placement: load
spool:
  mb: 0.25
  after_ms: 5
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 100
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
  uplink_load: 0.1
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.028721, do: partition, nodes: [upper-0, server-0, server-2, server-1], from: [server-4, server-3], one_way: false, for_s: 0.109604}
  - {at_s: 0.028721, do: partition, nodes: [upper-0, server-0, server-2, server-1], from: [site-0], one_way: false, for_s: 0.047053}
  - {at_s: 0.075181, do: reboot, node: site-0, state: empty, for_s: 0.005468}
  - {at_s: 0.104516, do: pool, change: remove, nodes: [server-3, server-4, server-2], force: true}
  - {at_s: 0.156144, do: pool, change: add, nodes: [server-3, server-4, server-2], force: false}
