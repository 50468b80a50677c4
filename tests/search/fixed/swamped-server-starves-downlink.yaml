# Servers that are swamped by heartbeats keep time for the downlink, which an overdue carrier must be able to use.
seed: 77001049
time_scale: 1
duration_s: 0.17953
sites: 12
carriers_per_site: 2
cells: none
carrier:
  prbs: 106
  users: 2
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 16
  samples: frequency
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  processes: 32
  max_transmissions: unlimited
downlink:
  lead_slots: 3
pool:
  servers: 13
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 100
  held_mb: 0.20703125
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
  uplink_load: 0.2
  downlink_load: 0.06
  site_skew: 0.6
  user_skew: 1
  small_share: 0.2
  burst_slots: 3
  snr_db: [5, 28]
  target_bler: 0.1
  user_stay_s: forever
  file_user: 0
  file_prbs: 16
simulation:
  phy: modelled
  bundles: true
  core_stalls: false
  slowdown: 2
  sized_for_cores: none
  stalls_per_s: 0
  stall_us: 3000
planted_bug: none
events:
  - {at_s: 0.006595, do: reboot, node: server-5, state: old, age_s: 0.000655, for_s: 1e-05}
  - {at_s: 0.006595, do: reboot, node: upper-0, state: old, age_s: 0.007651, for_s: 0.006395}
  - {at_s: 0.006595, do: reboot, node: upper-0, state: empty, for_s: 0.001907}
  - {at_s: 0.011125, do: reboot, node: server-5, state: empty, for_s: 0.007157}
  - {at_s: 0.01167, do: reboot, node: site-9, state: empty, for_s: 0.014887}
  - {at_s: 0.012576, do: kill, node: server-1, for_s: 0.018568}
  - {at_s: 0.014588, do: reboot, node: site-7, state: empty, for_s: 0.011891}
  - {at_s: 0.014614, do: reboot, node: site-8, state: old, age_s: 0.001388, for_s: 0.017759}
  - {at_s: 0.014783, do: reboot, node: site-5, state: empty, for_s: 0.004866}
  - {at_s: 0.014799, do: partition, nodes: [server-2, server-3, server-5, server-6, server-7, server-11, site-9, upper-0], from: [server-4, server-8, server-9, server-10, server-12, server-0, server-1, site-0, site-1, site-2, site-3, site-4, site-5, site-6, site-7, site-8, site-10, site-11], one_way: false, for_s: 0.013008}
  - {at_s: 0.027802, do: reboot, node: site-5, state: old, age_s: 0.001094, for_s: 1.2e-05}
  - {at_s: 0.027805, do: reboot, node: server-12, state: empty, for_s: 0.00029}
  - {at_s: 0.03843, do: reboot, node: server-12, state: old, age_s: 0.001991, for_s: 0.02977}
  - {at_s: 0.0385, do: reboot, node: site-5, state: empty, for_s: 0.001322}
  - {at_s: 0.13953, do: surge, sites: 0-11, uplink_load: 0.5, downlink_load: 0.5}
