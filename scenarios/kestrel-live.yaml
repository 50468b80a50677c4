# The largest part of Kestrel that one 32-core machine carries at true time, pool and rig together, with LDPC and by DPDK
# over memif (scripts/build --dpdk): 90 of its 240 sites, and as much of its fronthaul. docs/performance.md has the runs.
duration_s: 10
sites: 90
pool: {servers: 5, cores_per_server: 3, uppers: 3}
fronthaul: {gbps: 37.5, transport: dpdk}
