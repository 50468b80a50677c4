# A server with no map copies to one outside the view, and the site rejects the ACK. That is no false proof.
seed: 700004648
time_scale: 1
duration_s: 0.587573
sites: 2
carriers_per_site: 1
cells: none
carrier:
  prbs: 24
  users: 1
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 8
  max_transmissions: unlimited
downlink:
  lead_slots: 4
pool:
  servers: 5
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: false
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
  errors: 0.3
traffic:
  uplink_load: 0.1
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: 0.037591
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
  - {at_s: 0.065393, do: pool, change: remove, nodes: [server-1, server-0], force: true}
  - {at_s: 0.076851, do: cut_map, nodes: [upper-0], for_s: 0.08083}
  - {at_s: 0.077798, do: pool, change: add, nodes: [server-1, server-0], force: false}
  - {at_s: 0.134954, do: cut_map, nodes: [upper-0, server-0, server-1, server-2, server-3, server-4, site-1], for_s: 0.15723}
  - {at_s: 0.155667, do: reboot, node: server-0, state: empty, for_s: 0.001678}
  - {at_s: 0.155667, do: reboot, node: server-4, state: empty, for_s: 0.027367}
  - {at_s: 0.199365, do: partition, nodes: [upper-0, server-2, server-3, server-1], from: [server-0, server-4], one_way: false, for_s: 0.077358}
  - {at_s: 0.199365, do: partition, nodes: [upper-0, server-2, server-3, server-1], from: [site-1], one_way: false, for_s: 0.017993}
  - {at_s: 0.21573, do: reboot, node: site-1, state: empty, for_s: 0.004128}
