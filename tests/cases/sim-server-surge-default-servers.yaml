# No fault; default server sizes, decoder and link. In 0.1.0: 92.5% on time with the cores 28% busy, and worse with more cores.
# The cores are slowed, so that the surge is an overload.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: surges[0].admitted_gbps >= 16
# expect: surges[0].refused_prb_share >= 0.05
duration_s: 0.2
sites: 24
pool: {servers: 3}
simulation: {slowdown: 1.5}
events:
  - {at_s: 0.02, do: surge, sites: 0-15, uplink_load: 1}
