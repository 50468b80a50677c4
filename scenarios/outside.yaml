# A small network for the programs in examples/ to attach to. The server that owns site 0 dies early, and returns.
duration_s: 0.3
time_scale: auto
sites: 3
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2, placement: even}
events:
  - {at_s: 0.03, do: kill, node: server-0, for_s: 0.1}
