# A backup lacks a server that came back just before the store was cut off.
seed: 500023154
duration_s: 0.099949
sites: 1
carriers_per_site: 1
carrier: {prbs: 24, users: 2}
radio: {kept_mb: 1}
pool: {servers: 3, cores_per_server: 2, uppers: 1}
spool: {mb: off}
traffic: {uplink_load: 0.5, downlink_load: 0, target_bler: 0.3}
simulation: {phy: modelled, ends: witness}
events:
  - {at_s: 0.017449, do: pool, change: remove, nodes: [server-1], force: true}
  - {at_s: 0.036891, do: partition, nodes: [server-0, server-1, server-2], from: [upper-0], one_way: true, for_s: 0.166261}
  - {at_s: 0.075255, do: pool, change: add, nodes: [server-1]}
  - {at_s: 0.082, do: cut_map, nodes: [upper-0], for_s: 0.03}
  - {at_s: 0.091165, do: reboot, node: server-0, for_s: 0.002}
  - {at_s: 0.091188, do: reboot, node: site-0, for_s: 0.16}
  - {at_s: 0.09185, do: reboot, node: server-1, for_s: 0.01}
  - {at_s: 0.098949, do: restore, node: upper-0, age_s: 0.025, for_s: 0.003}
