# `pool apply` doubles the servers and the sites, so most of the first six sites get another pair.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.missed == 0
# expect: all(site.acked_mbps > 0 for site in sites)
# expect: all(site.downlink_blank_share == 0 for site in sites[:6])
seed: 7
duration_s: 0.2
sites: 12
pool: {servers: 6, cores_per_server: 8, uppers: 2}
fronthaul: {gbps: 50}
simulation: {phy: modelled}
events:
  - {at_s: 0.04, do: pool, change: apply, nodes: [server-3, site-6]}
  - {at_s: 0.05, do: pool, change: add, nodes: [server-3, server-4, server-5]}
  - {at_s: 0.06, do: pool, change: add, nodes: [site-6, site-7, site-8, site-9, site-10, site-11]}
