# Written from scenario.yaml (a5b0152d4ff65bc0). Edit that, or delete it and edit this.
duration_s: forever
sites: 2
carriers_per_site: 4
cells: none
carrier:
  prbs: 273
  users: 64
  antennas: 1
  scs_khz: 30
  ul_layers: 1
  dl_layers: 1
  block_check: pool
  tdd: none
radio:
  combining: pool
  hands_over: slots
  kept_mb: 16
harq:
  deadline_us: 2000
  plan_lead_slots: 2
  soft_state_ms: 100
downlink:
  lead_slots: 3
  advance_us: 50
pool:
  servers: 3
  cores_per_server: 4
  shards: auto
  domains: hosts
  uppers: 1
  dus: false
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  site_weights: [0.048994917377280144, 0.03300508262271985]
spool:
  mb: 16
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
