# sim-admit-link-dips, with the limit that it kept in 0.7.0.
# open bug: T1153
# expect: uplink.refused_prb_share <= 0.08
seed: 2
duration_s: 0.3
sites: 24
pool: {servers: 4, cores_per_server: 3}
fronthaul: {gbps: 37.5}
events:
  - {at_s: 0.02, do: impair, gbps: 2, for_s: 0.005}
  - {at_s: 0.07, do: impair, gbps: 2, for_s: 0.005}
  - {at_s: 0.12, do: impair, gbps: 2, for_s: 0.005}
