# All of Kestrel at true time on one 32-core machine, by DPDK over memif (scripts/build --dpdk), with the tunable decoder.
# No machine tried so far holds it: see docs/transports.md. Give fewer `sites`, or a `time_scale`.
seed: 1
duration_s: 10
time_scale: 1
sites: 240
pool: {servers: 3, cores_per_server: 5, uppers: 3}
decoder: {kind: tunable, us_per_block: 1}
fronthaul: {transport: dpdk}
