# The stadium surge on a pool whose cores run out before its link does.
duration_s: 0.5
pool: {servers: 40, cores_per_server: 3}
decoder: {kind: tunable}
fronthaul: {gbps: 400}
events:
  - {at_s: 0.1, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.3}
