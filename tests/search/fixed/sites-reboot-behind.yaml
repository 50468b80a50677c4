# Sites rebooted among hosts that were behind, and the nodes that had kept the time went back at half speed.
seed: 700032579
time_scale: 1
duration_s: 0.560558
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 4
  antennas: 1
  tdd: DSUUU
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 4
  cores_per_server: 4
  shards: auto
  domains: 2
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
  distance_km: 15
  mtu: 1280
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: 9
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
  uplink_load: 0.24
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: 0.02
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: true
  slowdown: 1
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.206815, do: clock, offset_us: -1205147, node: server-2, for_s: 0.02689}
  - {at_s: 0.20682, do: reboot, node: site-0, state: empty, for_s: 0.002357}
  - {at_s: 0.206835, do: clock, offset_us: -81812, node: site-0, for_s: 0.02687}
  - {at_s: 0.206882, do: reboot, node: server-1, state: empty, for_s: 0.009394}
  - {at_s: 0.206935, do: reboot, node: server-2, state: empty, for_s: 0.002021}
  - {at_s: 0.207555, do: reboot, node: server-3, state: empty, for_s: 0.001323}
  - {at_s: 0.263111, do: clock, offset_us: 12711, node: server-1, for_s: 0.026465}
  - {at_s: 0.281585, do: reboot, node: site-1, state: empty, for_s: 0.001105}
