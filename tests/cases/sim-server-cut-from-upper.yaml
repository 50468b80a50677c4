# One server of four stops hearing the upper node. Its sites must be served as they are when it is killed.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.played_share >= 0.95
# expect: min([site.acked_mbps for site in sites]) >= 0.7 * max([site.acked_mbps for site in sites])
duration_s: 0.9
sites: 4
carriers_per_site: 2
pool: {servers: 4, cores_per_server: 2, held_mb: 2}
traffic: {uplink_load: 0.06, site_skew: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.05, do: partition, nodes: [upper-0], from: [server-0], one_way: true}
