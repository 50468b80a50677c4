# A surge fills the link, and two servers are cut from the other two. The fronthaul is whole, so grants must stay within it.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: fronthaul.dropped == 0
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.28
sites: 12
carriers_per_site: 1
pool: {servers: 4, cores_per_server: 2}
decoder: {kind: tunable, us_per_block: 5}
fronthaul: {gbps: 5, buffer_kb: 200}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: surge, uplink_load: 0.6, for_s: 0.25}
  - {at_s: 0.1, do: partition, nodes: [server-0, server-1], from: [server-2, server-3], for_s: 0.15}
