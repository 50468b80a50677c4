# A site rebooted among clocks that were each a little out, and stayed unserved.
seed: 700046535
time_scale: 1
duration_s: 0.218774
sites: 1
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
  plan_lead_slots: 2
  processes: 16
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
  held_mb: 0.046875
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
  us_per_block: 60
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
  downlink_load: 0.2
  site_skew: 0.6
  user_skew: 1
  small_share: 0.05
  burst_slots: 1
  snr_db: [5, 28]
  target_bler: 0.01
  user_stay_s: 0.035204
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
  - {at_s: 0.007119, do: clock, offset_us: -10094, node: site-0, for_s: 0.069471}
  - {at_s: 0.007132, do: clock, offset_us: 14988, node: server-2, for_s: 0.069458}
  - {at_s: 0.007178, do: reboot, node: server-0, state: empty, for_s: 0.001602}
  - {at_s: 0.007714, do: clock, offset_us: -17049, node: server-3, for_s: 0.068876}
  - {at_s: 0.008528, do: kill, node: server-1, for_s: 0.003941}
  - {at_s: 0.041698, do: reboot, node: site-0, state: old, age_s: 0.001404, for_s: 0.003455}
  - {at_s: 0.04184, do: clock, offset_us: -25273, node: site-0, for_s: 0.036934}
  - {at_s: 0.178774, do: surge, sites: 0, uplink_load: 0.5, downlink_load: 0.5}
