# The busiest server of a full pool dies 10 ms into a surge. Its work is reassigned in 300 us, with all soft state.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: failovers[0].reassign_us <= 300
# expect: failovers[0].soft_buffers_kept == failovers[0].soft_buffers
# expect: uplink.refused_prb_share >= 0.2
seed: 11
duration_s: 0.05
sites: 120
pool: {servers: 3, cores_per_server: 8}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: surge, sites: 0-29, uplink_load: 0.5}
  - {at_s: 0.0304, do: kill, node: busiest}
