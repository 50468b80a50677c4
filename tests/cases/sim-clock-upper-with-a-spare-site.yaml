# Half of the upper node's sites are spares, and the pool's time moves 15 ms back. The upper node must follow the rest.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: sites[1].downlink_blank_share <= 0.4
duration_s: 0.5
sites: 2
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0, do: pool, change: spare, nodes: [site-0]}
  - {at_s: 0.1, do: clock, node: site-1, offset_us: -15000}
