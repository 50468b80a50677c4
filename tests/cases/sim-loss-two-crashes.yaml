# Two servers die in the same instant. In 0.1.0 a user can stop for ever, go on being acknowledged, and in time fill every server's memory.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.delivered == uplink.acked
# expect: stuck_users.count == 0
seed: 2
duration_s: 1.5
sites: 4
carriers_per_site: 1
carrier: {users: 2}
traffic: {uplink_load: 0.4, downlink_load: 0, site_skew: 0, user_skew: 0}
pool: {servers: 3, cores_per_server: 4}
simulation: {phy: modelled}
events:
  - {at_s: 1.0002, do: kill, node: server-0, for_s: 0.1}
  - {at_s: 1.0002, do: kill, node: server-1, for_s: 0.1}
