# One site of five is 5 ms ahead, and it is the only one in the servers' first shard. The other four must be served.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: min([site.on_time_share for site in sites[:4]]) >= 0.999
# expect: max([site.downlink_blank_share for site in sites[:4]]) <= 0.05
duration_s: 0.3
sites: 5
carriers_per_site: 1
pool: {servers: 2, cores_per_server: 4}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: clock, node: site-4, offset_us: 5000}
