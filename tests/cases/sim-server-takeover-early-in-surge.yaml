# The busiest server of a full pool dies 16 ms into a surge. Its work must be reassigned in 300 us.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: failovers[0].reassign_us <= 300
# expect: uplink.refused_prb_share >= 0.25
seed: 402
duration_s: 0.07
sites: 120
pool: {servers: 3, cores_per_server: 8}
simulation: {phy: modelled}
events:
  - {at_s: 0.03, do: surge, sites: 0-29, uplink_load: 0.5, for_s: 0.04}
  - {at_s: 0.046, do: kill, node: busiest}
