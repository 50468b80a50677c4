# Every core stalls for 3 ms, 13 times a second, in the middle of whatever it does. If heartbeats do not name a stalled
# shard, 10 to 23 slots are late.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.slots_admitted - uplink.slots_on_time <= 4
seed: 11
duration_s: 0.3
sites: 24
pool: {servers: 4, cores_per_server: 3}
fronthaul: {gbps: 37.5}
simulation: {phy: modelled, stalls_per_s: 13, stall_us: 3000}
