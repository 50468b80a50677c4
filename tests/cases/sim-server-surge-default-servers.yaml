# No fault; default servers, decoder and link. In 0.1.0: 92.5% on time with the cores 28% busy, and worse with more cores.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: surges[0].admitted_gbps >= 16
duration_s: 0.2
sites: 24
pool: {servers: 3}
events:
  - {at_s: 0.02, do: surge, sites: 0-15, uplink_load: 1}
