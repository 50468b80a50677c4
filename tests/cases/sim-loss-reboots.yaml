# Hosts lose what they had in memory. By hand in 0.1.0, a site's reboot made the pool acknowledge blocks and drop them as duplicates,
# and an upper node's stopped nearly all of its users. The load is about 250 Mbit/s.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: uplink.lost == 0
# expect: uplink.delivered_mbps >= 170
# expect: stuck_users.count == 0
seed: 77013
duration_s: 1
sites: 6
pool: {servers: 3, cores_per_server: 2}
events:
  - {at_s: 0.2, do: reboot, node: site-2, for_s: 0.05}
  - {at_s: 0.4, do: reboot, node: upper-0, for_s: 0.05}
  - {at_s: 0.6, do: reboot, node: server-1, for_s: 0.05}
