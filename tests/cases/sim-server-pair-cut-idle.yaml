# A site's two servers are cut from each other. The standby has no link share, and must leave the answer to the owner.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share <= 0.01
duration_s: 0.1
sites: 1
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2}
traffic: {uplink_load: 0.2}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: partition, nodes: [server-0], from: [server-1], for_s: 0.07}
