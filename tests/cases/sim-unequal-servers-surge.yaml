# Two servers of 8 cores and two of 2 surge, and a large one crashes. It must not have left a small one half of
# its own time.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
seed: 3
duration_s: 0.05
sites: 16
traffic: {uplink_load: 0.15, downlink_load: 0.05, site_skew: 0.4}
pool: {servers: 4, cores_per_server: 2, uppers: 2, each_server: [{servers: 0-1, cores: 8, port_gbps: 400}]}
fronthaul: {gbps: 200}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: surge, uplink_load: 0.6, for_s: 0.025}
  - {at_s: 0.0303, do: kill, node: server-0}
