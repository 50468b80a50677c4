# The deadline leaves less than a slot for a block to cross a thin link. The MAC's widest block must still be granted.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: stuck_users.count == 0 and drained
seed: 30294
duration_s: 0.3
sites: 5
carriers_per_site: 1
pool: {servers: 4, uppers: 1, cores_per_server: 1, port_gbps: 10}
harq: {deadline_us: 1000}
spool: {mb: off}
fronthaul: {gbps: 1}
traffic: {user_skew: 0}
simulation: {phy: modelled}
