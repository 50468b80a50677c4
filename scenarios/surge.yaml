# A tenth of Kestrel, when three neighbouring sites fill in the same slot. The defence is admission: compare with
# `--set pool.policy=fifo`.
duration_s: 0.2
time_scale: auto
sites: 24
pool: {servers: 4, cores_per_server: 6}
fronthaul: {gbps: 10}
events:
  - {at_s: 0.05, do: surge, sites: 10-12, uplink_load: 1.0, for_s: 0.1}
