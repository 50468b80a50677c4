# The stadium at a tenth of its size, in real time: three sites fill, and the cores run out. Needs about 26 cores.
duration_s: 5
sites: 24
pool: {servers: 3, cores_per_server: 4}
decoder: {kind: tunable}
fronthaul: {gbps: 40}
events:
  - {at_s: 1, do: surge, sites: 10-12, uplink_load: 1.0, for_s: 3}
