# Two drained servers are called back beyond a split, and the site rejects their ACKs. That is no false proof.
seed: 971000952
time_scale: 1
duration_s: 0.470205
sites: 1
carriers_per_site: 2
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
  deadline_us: 2500
  plan_lead_slots: 3
  processes: 32
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 300
  held_mb: 256
  sharing: false
  soft_state: samples
  placement: load
spool:
  mb: 1024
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
  distance_km: 1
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
  delay_ms: 100
  errors: 0
traffic:
  uplink_load: 0.2
  downlink_load: 0
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 1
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
  sized_for_cores: none
  stalls_per_s: 2
  stall_us: 500
planted_bug: none
events:
  - {at_s: 0, do: pool, change: spare, nodes: [server-2], force: false}
  - {at_s: 0.036607, do: lag_map, nodes: [upper-0, server-0, server-1, server-2, server-3, server-4, site-0], age_s: 0, for_s: 0.070664}
  - {at_s: 0.036781, do: pool, change: add, nodes: [server-2], force: false}
  - {at_s: 0.10212, do: pool, change: drain, nodes: [server-0, server-2], force: false}
  - {at_s: 0.123515, do: cut_map, nodes: [upper-0], for_s: 0.117632}
  - {at_s: 0.123515, do: partition, nodes: [upper-0, server-3, server-1, server-4], from: [server-0, server-2], one_way: false, for_s: 0.101589}
  - {at_s: 0.123515, do: partition, nodes: [upper-0, server-3, server-1, server-4], from: [site-0], one_way: false, for_s: 0.053428}
  - {at_s: 0.123625, do: pool, change: add, nodes: [server-0, server-2], force: false}
  - {at_s: 0.176578, do: reboot, node: site-0, state: empty, for_s: 0.014402}
