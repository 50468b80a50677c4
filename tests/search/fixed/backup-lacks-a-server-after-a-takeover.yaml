# A node dies before the store has its roll's new server. Its heir loses the store, and a backup is restored.
seed: 20
duration_s: 0.260
sites: 2
carriers_per_site: 1
carrier: {prbs: 24, users: 2}
radio: {kept_mb: 1}
pool: {servers: 3, cores_per_server: 2, uppers: 2}
spool: {mb: off}
traffic: {uplink_load: 0.5, downlink_load: 0, target_bler: 0.3}
simulation: {phy: modelled, ends: witness}
events:
  - {at_s: 0, do: pool, change: spare, nodes: [site-1]}
  - {at_s: 0.017, do: pool, change: remove, nodes: [server-1], force: true}
  - {at_s: 0.037, do: partition, nodes: [upper-0, upper-1], from: [server-2], one_way: true, for_s: 0.2190}
  - {at_s: 0.075, do: pool, change: add, nodes: [server-1]}
  - {at_s: 0.078, do: cut_map, nodes: [upper-0], for_s: 0.1}
  - {at_s: 0.09, do: kill, node: upper-0, for_s: 0.5}
  - {at_s: 0.1156, do: cut_map, nodes: [upper-1], for_s: 0.1404}
  - {at_s: 0.2350, do: partition, nodes: [server-0, server-1, server-2], from: [upper-1], one_way: true, for_s: 0.0210}
  - {at_s: 0.24, do: reboot, node: server-0, for_s: 0.002}
  - {at_s: 0.24, do: reboot, node: site-0, for_s: 0.02}
  - {at_s: 0.2405, do: reboot, node: server-1, for_s: 0.01}
  - {at_s: 0.2550, do: restore, node: upper-1, age_s: 0.1810, for_s: 0.003}
