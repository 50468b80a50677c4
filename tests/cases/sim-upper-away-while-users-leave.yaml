# One upper node of two is down while thousands of users leave. Its sites' repeated reports must not fill the link.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: outages[0].bystander_refused_share <= 0.02
# expect: stuck_users.count == 0
sites: 4
duration_s: 0.8
carrier: {users: 4096}
pool: {servers: 3, uppers: 2, cores_per_server: 1}
fronthaul: {gbps: 1.7}
simulation: {shared_storage: false, phy: modelled}
traffic: {uplink_load: 0.008, downlink_load: 0.005, user_stay_s: 0.5, site_skew: 0}
events:
  - {at_s: 0.1, do: kill, node: upper-0, for_s: 0.6}
