# Three surges overlap on a slow decoder, and a server is away for 1.3 ms (search seed 141500410).
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.15
seed: 141500410
duration_s: 0.03
sites: 2
carriers_per_site: 5
pool: {servers: 3, cores_per_server: 36}
decoder: {kind: tunable, us_per_block: 289.3}
fronthaul: {gbps: 17.1, mtu: 39711}
simulation: {phy: modelled}
events:
  - {at_s: 0.011816, do: surge, sites: 0, uplink_load: 0.5, for_s: 0.005701}
  - {at_s: 0.011979, do: surge, sites: 0-1, downlink_load: 1, for_s: 0.011623}
  - {at_s: 0.014129, do: surge, sites: 0-1, uplink_load: 0.5, downlink_load: 0.5, for_s: 0.007284}
  - {at_s: 0.019257, do: kill, node: busiest, for_s: 0.001259}
