# Overload alone, on a slow link. In 0.1.0: 99.69% on time.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.on_time_share >= 0.999
# expect: uplink.refused_prb_share >= 0.45
duration_s: 1
sites: 6
pool: {servers: 3, cores_per_server: 4}
fronthaul: {gbps: 1}
