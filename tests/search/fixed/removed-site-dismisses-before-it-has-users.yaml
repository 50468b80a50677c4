seed: 416
duration_s: 0.205674
sites: 3
carriers_per_site: 2
carrier:
  prbs: 24
  users: 8
harq:
  plan_lead_slots: 3
  processes: 32
pool:
  servers: 4
  cores_per_server: 4
  domains: 3
  uppers: 1
  soft_state: none
spool:
  mb: off
  after_ms: 5
disk:
  errors: 0.3
traffic:
  uplink_load: 0.2
  user_stay_s: 0.003364
simulation:
  phy: modelled
  core_stalls: true
  slowdown: 2
events:
  - {at_s: 0, do: pool, change: spare, nodes: [site-2], force: false}
  - {at_s: 0.039385, do: pool, change: add, nodes: [site-2], force: false}
  - {at_s: 0.039385, do: lag_map, nodes: [upper-0, server-0, server-1, server-2, server-3, site-2], age_s: 0, for_s: 0.066289}
  - {at_s: 0.039465, do: reboot, node: site-2, state: empty, for_s: 0.007767}
