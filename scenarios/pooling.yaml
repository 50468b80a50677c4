# Kestrel with the tunable decoder at its defaults, for `ranpool size`. Compare the cores that it needs with
# `--set pool.sharing=false`, and with `--set pool.policy=dedicated`.
duration_s: 0.3
pool: {servers: 20, cores_per_server: 8}
decoder: {kind: tunable}
