# Kestrel with the tunable decoder at its defaults, on about the fewest cores that hold it. For the baselines, set
# `pool={sharing: false, servers: 20, cores_per_server: 8}` or `pool={policy: dedicated, servers: 40, cores_per_server: 24}`.
duration_s: 0.3
pool: {servers: 17, cores_per_server: 7}
decoder: {kind: tunable}
