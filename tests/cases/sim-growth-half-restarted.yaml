# Two of four servers have restarted with four times the cores, and one of them crashes in a surge. It must not
# have taken the other two for as large as the configuration says.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
seed: 19
duration_s: 0.07
sites: 16
traffic: {uplink_load: 0.15, downlink_load: 0.05}
pool: {servers: 4, cores_per_server: 8, shards: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.005, do: pool, change: apply, was_cores: 2}
  - {at_s: 0.01, do: kill, node: server-0, for_s: 0.005}
  - {at_s: 0.02, do: kill, node: server-1, for_s: 0.005}
  - {at_s: 0.04, do: surge, uplink_load: 0.6, for_s: 0.025}
  - {at_s: 0.0503, do: kill, node: server-0}
