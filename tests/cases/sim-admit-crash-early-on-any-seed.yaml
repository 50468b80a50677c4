# A short sim-admit-crash-early-in-surge, on several seeds.
# seeds: 1 to 6
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: downlink.blank_share <= 0.05
# expect: uplink.refused_prb_share >= 0.2
duration_s: 0.07
sites: 120
pool: {servers: 3, cores_per_server: 8}
simulation: {phy: modelled}
events:
  - {at_s: 0.03, do: surge, sites: 0-29, uplink_load: 0.5, for_s: 0.04}
  - {at_s: 0.04, do: kill, node: busiest}
