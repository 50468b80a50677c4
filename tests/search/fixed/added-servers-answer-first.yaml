# Added servers answer the census before the others say which view the site closed. That is no gap.
seed: 930015101
time_scale: 1
duration_s: 0.242515
sites: 3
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
  deadline_us: 4000
  plan_lead_slots: 3
  processes: 16
  max_transmissions: unlimited
downlink:
  lead_slots: 4
pool:
  servers: 4
  cores_per_server: 3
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
  after_ms: 20
  bound_ms: 50
history:
  mb: auto
decoder:
  kind: tunable
  max_iterations: 8
  us_per_block: 60
  spread: 0.3
fronthaul:
  gbps: 3.6
  site_gbps: 25
  distance_km: 30
  mtu: 4000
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
  delay_ms: 5
  errors: 0
traffic:
  uplink_load: 0.4
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.5
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.3
  user_stay_s: 0.02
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
  - {at_s: 0.023958, do: reboot, node: server-2, state: empty, for_s: 0.025089}
  - {at_s: 0.026324, do: reboot, node: server-3, state: empty, for_s: 0.022723}
  - {at_s: 0.049046, do: pool, change: remove, nodes: [server-3, server-2], force: true}
  - {at_s: 0.125612, do: reboot, node: site-0, state: old, age_s: 0.010053, for_s: 0.006185}
  - {at_s: 0.125788, do: kill, node: upper-0, for_s: 0.001536}
  - {at_s: 0.129792, do: pool, change: add, nodes: [server-3, server-2], force: false}
