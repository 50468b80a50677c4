# A decoder that costs nothing, the low end of its range, where a wide block's packets take longer than a server has for it.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.acked > 0
duration_s: 0.15
sites: 2
harq: {deadline_us: 890}
pool: {servers: 3, cores_per_server: 1}
decoder: {kind: tunable, us_per_block: 0}
fronthaul: {mtu: 1500}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
