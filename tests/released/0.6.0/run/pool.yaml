# Written from scenario.yaml (09622198f90e4cd1). Edit that, or delete it and edit this.
duration_s: 0.1
sites: 2
carriers_per_site: 1
cells: |
  site,prbs,antennas,fibre_km,ul_prb_util,dl_prb_util
  "Mill Lane",24,1,15,0.02,0.01
  "Quay",24,1,15,0.02,0.01
carrier:
  prbs: 24
  users: 4
  antennas: 1
  tdd: none
radio:
  combining: pool
  kept_mb: 1
harq:
  deadline_us: 2000
  plan_lead_slots: 2
downlink:
  lead_slots: 3
pool:
  servers: 3
  cores_per_server: 1
  shards: auto
  domains: hosts
  uppers: 1
  policy: pooled
  port_gbps: 100
  silence_us: 200
  held_mb: 256
  sharing: true
  soft_state: samples
  site_weights: [0.0235, 0.0235]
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
  distance_km: 15
  mtu: 9000
  transport: udp
  vlan: none
  priority: 0
  pacing: true
  compression: adaptive
