# Most servers are off the upper nodes' panel, and most upper nodes watch few sites. One upper node is cut off from its
# site, and another dies. Both sites must still go to an heir.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: counters.sites_taken_over == 1 and counters.sites_moved_in == 1
# expect: uplink.delivery_us.p99 <= 600000
seed: 8105
duration_s: 0.7
sites: 6
carriers_per_site: 1
carrier: {prbs: 51}
pool: {servers: 12, cores_per_server: 1, uppers: 6}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: partition, nodes: [site-0], from: [upper-0]}
  - {at_s: 0.6, do: kill, node: upper-3}
