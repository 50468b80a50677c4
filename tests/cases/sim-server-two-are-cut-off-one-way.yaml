# Two servers hear the others, which do not hear them. With no cut, nothing is refused.
# open bug: T1202
# seeds: 1 to 2
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share <= 0.001
duration_s: 0.1
sites: 60
pool: {servers: 14, cores_per_server: 4, uppers: 2}
fronthaul: {gbps: 25}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: partition, nodes: [server-3, server-8], from: [server-0, server-1, server-2, server-4, server-5, server-6, server-7, server-9, server-10, server-11, server-12, server-13], one_way: true, for_s: 0.08}
