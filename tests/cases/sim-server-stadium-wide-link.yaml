# The stadium, with a link wide enough not to refuse first. In 0.1.0: 95.6% on time in the surge.
# The cores are slowed, so that the surge is an overload.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: surges[0].on_time_share >= 0.999
# expect: surges[0].bystander_refused_share <= 0.01
# expect: surges[0].admitted_gbps >= 35
# expect: surges[0].refused_prb_share >= 0.03
seed: 77001
duration_s: 0.15
pool: {servers: 10}
fronthaul: {gbps: 200}
simulation: {slowdown: 1.7}
events:
  - {at_s: 0.03, do: surge, sites: 100-129, uplink_load: 1.0, for_s: 0.1}
