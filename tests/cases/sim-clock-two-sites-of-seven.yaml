# Two sites of seven are 5 ms ahead, and they are the only ones in the servers' first shard. The other five must be served.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: min([site.on_time_share for site in sites[:3] + sites[4:6]]) >= 0.999
# expect: max([site.downlink_blank_share for site in sites[:3] + sites[4:6]]) <= 0.05
duration_s: 0.3
sites: 7
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 3}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: clock, node: site-3, offset_us: 5000}
  - {at_s: 0.02, do: clock, node: site-6, offset_us: 5000}
