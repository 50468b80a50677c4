seed: 91435864
time_scale: 1
duration_s: 0.143571
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 4
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 4
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 2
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
  delay_ms: 0
  errors: 0
traffic:
  uplink_load: 0.05
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  mac: rig
  ends: witness
  bundles: true
  core_stalls: false
  slowdown: 1
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.024679, do: restore, node: upper-0, age_s: 0.000684, for_s: 0.003511}
  - {at_s: 0.024842, do: kill, node: site-0, for_s: 0.006813}
  - {at_s: 0.06212, do: replace, then: stop, shares: false, reaches_map: true, node: server-0, state: empty, for_s: 0.011698}
  - {at_s: 0.06684, do: kill, node: site-0, for_s: 0.023778}
  - {at_s: 0.092769, do: replace, nodes: [site-1], then: visit, shares: false, reaches_map: false, node: server-0, state: old, age_s: 0.057863, for_s: 0.115414}
