seed: 700020343
time_scale: 1
duration_s: 0.21803
sites: 2
carriers_per_site: 2
cells: none
carrier:
  prbs: 11
  users: 4
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2500
  plan_lead_slots: 3
  processes: 2
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 5
  cores_per_server: 2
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
  gbps: 1.1
  site_gbps: 25
  distance_km: 15
  mtu: 1280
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
  small_share: 0.05
  burst_slots: 8
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.029166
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
  - {at_s: 0.001108, do: partition, nodes: [server-0, server-1, server-4, upper-0], from: [server-2, server-3, site-0, site-1], one_way: true, for_s: 0.042812}
  - {at_s: 0.016517, do: reboot, node: server-2, state: old, age_s: 0.000595, for_s: 0.009707}
  - {at_s: 0.016547, do: replay, age_s: 0.008608, for_s: 0.030735}
  - {at_s: 0.016635, do: replay, age_s: 0.001246, for_s: 0.031114}
  - {at_s: 0.016944, do: clock, offset_us: -8608, node: server-2, for_s: 0.030307}
  - {at_s: 0.017148, do: reboot, node: server-0, state: empty, for_s: 0.030094}
  - {at_s: 0.01789, do: reboot, node: server-1, state: old, age_s: 0.002088, for_s: 0.002189}
  - {at_s: 0.01796, do: reboot, node: upper-0, state: empty, for_s: 0.019792}
  - {at_s: 0.018325, do: clock, offset_us: 57523, node: server-0, for_s: 0.028926}
  - {at_s: 0.018589, do: kill, node: server-4, for_s: 0.015198}
  - {at_s: 0.037755, do: kill, node: site-1, for_s: 0.014205}
  - {at_s: 0.043491, do: reboot, node: server-3, state: old, age_s: 0.000643, for_s: 0.010143}
  - {at_s: 0.043697, do: reboot, node: site-0, state: empty, for_s: 0.000786}
  - {at_s: 0.043916, do: reboot, node: server-4, state: empty, for_s: 0.019158}
  - {at_s: 0.04392, do: partition, nodes: [server-0, server-1, server-3, site-0, upper-0], from: [server-2, server-4, site-1], one_way: false, for_s: 0.062713}
  - {at_s: 0.053083, do: reboot, node: site-1, state: old, age_s: 0.004983, for_s: 0.030648}
  - {at_s: 0.103324, do: reboot, node: site-1, state: old, age_s: 0.021582, for_s: 0.014706}
  - {at_s: 0.10663, do: reboot, node: site-0, state: empty, for_s: 0.001278}
  - {at_s: 0.17803, do: surge, sites: 0-1, uplink_load: 0.5, downlink_load: 0.5}
