# While an application cannot sync, its sites repeat many Leaves. Admitted slots must stay on time.
# expect: promises.on_time
# expect: stuck_users.count == 0 and drained
sites: 4
duration_s: 0.8
carrier: {users: 4096}
pool: {servers: 3, uppers: 2, cores_per_server: 1}
fronthaul: {gbps: 0.5}
traffic: {uplink_load: 0.008, downlink_load: 0.005, user_stay_s: 0.5, site_skew: 0}
events:
- {at_s: 0.1, do: full_disk, node: upper-0, for_s: 0.6}
