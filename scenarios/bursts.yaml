# A tenth of Kestrel, with a tenth of its switch queue, on a link that is under half full. The defence is pacing:
# compare with `--set fronthaul.pacing=false`.
duration_s: 0.2
time_scale: auto
sites: 24
pool: {servers: 4, cores_per_server: 6}
fronthaul: {gbps: 10, buffer_kb: 100}
