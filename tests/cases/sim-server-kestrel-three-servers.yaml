# Kestrel on 48 cores, 20 carriers each. In 0.1.0 nearly everything is refused.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: held
duration_s: 0.2
pool: {servers: 3, cores_per_server: 16}
