# A spare site learns that it was added from its first view, and joins again. It has had no users to lose.
seed: 810000141
time_scale: 1
duration_s: 0.271479
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 51
  users: 16
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2500
  plan_lead_slots: 2
  processes: 8
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 4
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
  errors: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0.02
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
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
  - {at_s: 0, do: pool, change: spare, nodes: [site-1], force: false}
  - {at_s: 0.021481, do: cut_map, nodes: [server-0, server-1, server-2, server-3, site-1], for_s: 0.149998}
  - {at_s: 0.021692, do: pool, change: add, nodes: [site-1], force: false}
  - {at_s: 0.028506, do: reboot, node: server-1, state: old, age_s: 0.033159, for_s: 0.025649}
  - {at_s: 0.028506, do: kill, node: server-2, for_s: 0.016566}
