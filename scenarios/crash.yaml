# A tenth of Kestrel, whose busiest server dies. The defence is a standby that has the samples and listens for silence:
# compare with `--set 'pool={silence_us: 50000, soft_state: none}'`.
duration_s: 0.2
time_scale: auto
sites: 24
pool: {servers: 4, cores_per_server: 6}
fronthaul: {gbps: 10}
events:
  - {at_s: 0.1, do: kill, node: busiest}
