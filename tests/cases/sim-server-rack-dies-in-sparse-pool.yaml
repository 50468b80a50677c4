# A rack of two-core servers dies. Two sites are too much for one server, and some servers have none.
# At 0.7.0, sites stayed where they had landed, and about a third of their load was refused.
# seeds: 1 to 2
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share <= 0.03
duration_s: 0.32
sites: 6
carriers_per_site: 1
carrier: {prbs: 51}
pool: {servers: 12, cores_per_server: 2, domains: 3}
fronthaul: {gbps: 10}
decoder: {kind: tunable, us_per_block: 200, spread: 0}
traffic: {uplink_load: 0.3, downlink_load: 0, site_skew: 0, small_share: 1}
simulation: {phy: modelled}
events:
  - {at_s: 0.01, do: kill, node: server-0}
  - {at_s: 0.01, do: kill, node: server-3}
  - {at_s: 0.01, do: kill, node: server-6}
  - {at_s: 0.01, do: kill, node: server-9}
