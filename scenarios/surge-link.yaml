# The stadium at a tenth of its size, in real time: three sites fill, and the link runs out. Needs about 26 cores.
duration_s: 5
sites: 24
pool: {servers: 4, cores_per_server: 3}
fronthaul: {gbps: 10}
events:
  - {at_s: 1, do: surge, sites: 10-12, uplink_load: 1.0, for_s: 3}
