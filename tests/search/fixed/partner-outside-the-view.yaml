# The site names a removed server for want of another, and rejects the ACKs. That is no false proof.
seed: 821001665
time_scale: 1
duration_s: 0.297835
sites: 3
carriers_per_site: 2
cells: none
carrier:
  prbs: 24
  users: 2
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 4000
  plan_lead_slots: 3
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 3
  shards: auto
  domains: 3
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
  kind: ldpc
  max_iterations: 8
  us_per_block: 30
  spread: 0.3
fronthaul:
  gbps: 100
  site_gbps: 25
  distance_km: 30
  mtu: 1500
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
  errors: 0.3
traffic:
  uplink_load: 0.4
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.01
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
  - {at_s: 0.002221, do: pool, change: drain, nodes: [server-2], force: false}
  - {at_s: 0.002222, do: pool, change: remove, nodes: [server-2], force: false}
  - {at_s: 0.037781, do: kill, node: server-2, for_s: 0.003414}
  - {at_s: 0.049417, do: cut_map, nodes: [upper-0, server-0, server-1, server-2, server-3, server-4, site-1], for_s: 0.066481}
  - {at_s: 0.049417, do: partition, nodes: [upper-0, server-4, server-0, server-3], from: [server-2, server-1], one_way: false, for_s: 0.076463}
  - {at_s: 0.049417, do: partition, nodes: [upper-0, server-4, server-0, server-3], from: [site-1], one_way: false, for_s: 0.052805}
  - {at_s: 0.050151, do: pool, change: add, nodes: [server-2], force: false}
  - {at_s: 0.10219, do: reboot, node: site-1, state: empty, for_s: 0.005405}
