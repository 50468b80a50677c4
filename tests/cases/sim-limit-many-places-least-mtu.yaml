# The office loses power, so the upper node asks a site what hundreds of places have freed.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: stuck_users.count == 0
duration_s: 0.4
sites: 1
carrier: {users: 256}
pool: {servers: 3, cores_per_server: 4, uppers: 1}
fronthaul: {mtu: 1280}
traffic: {uplink_load: 0.1, user_skew: 0, small_share: 1}
simulation: {phy: modelled}
events:
  - {at_s: 0.15, do: reboot, node: servers, for_s: 0.05}
  - {at_s: 0.15, do: reboot, node: upper-0, for_s: 0.05}
