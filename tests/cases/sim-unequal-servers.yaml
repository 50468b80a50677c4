# Three servers of 8 cores and one of 4 carry what four of 4 refuse a third of, and a large one crashes.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: pool_cores == 28
# expect: uplink.refused_prb_share <= 0.02
seed: 11
duration_s: 0.06
sites: 24
carrier: {antennas: 2}
traffic: {uplink_load: 0.18, downlink_load: 0.1, site_skew: 0.4}
pool: {servers: 4, cores_per_server: 4, uppers: 2, each_server: [{servers: 0-2, cores: 8, port_gbps: 200}]}
fronthaul: {gbps: 200}
simulation: {phy: modelled}
events:
  - {at_s: 0.0303, do: kill, node: server-0}
