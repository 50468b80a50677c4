# After a surge on a very thin link, the plans alone must not book all of it.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: stuck_users.count == 0 and drained
# expect: uplink.refused_prb_share >= 0.55
seed: 1
duration_s: 0.1
sites: 8
carriers_per_site: 2
carrier: {prbs: 24, users: 16}
pool: {servers: 3, uppers: 1, cores_per_server: 1}
spool: {mb: off}
fronthaul: {gbps: 0.1}
traffic: {uplink_load: 0.002, downlink_load: 0, small_share: 1}
events: [{at_s: 0.03, do: surge, uplink_load: 0.8, for_s: 0.01}]
