# 120 nearly idle sites, each with its own upper node, send little more than with two upper nodes, which took 376,476
# datagrams in 0.7.1. Every shard then greeted every upper node, and this took 662,788.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.played_share >= 0.98
# expect: counters.datagrams_out <= 1.25 * 376476
seed: 8103
duration_s: 0.1
sites: 120
traffic: {uplink_load: 0.005, downlink_load: 0}
pool: {servers: 20, uppers: 120, dus: true}
fronthaul: {gbps: 200}
simulation: {phy: modelled, shared_storage: false}
