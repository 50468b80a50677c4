# A survivor stands by for several servers of the rack that dies (from search seed 5101244).
# seeds: 1 to 3
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.4
duration_s: 0.025
sites: 100
carriers_per_site: 1
pool: {servers: 8, cores_per_server: 23, domains: 3, uppers: 2}
decoder: {kind: tunable, us_per_block: 109.2}
fronthaul: {gbps: 62.7}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.009604, do: surge, sites: 1-98, uplink_load: 0.5, for_s: 0.015}
  - {at_s: 0.012281, do: kill, node: server-1}
  - {at_s: 0.012281, do: kill, node: server-4}
  - {at_s: 0.012281, do: kill, node: server-7}
