# The others do not hear two servers. Once the sites have left those two, nothing is refused.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: sum(timeline.refused[len(timeline.refused) // 3:]) == 0
seed: 2
duration_s: 0.1
sites: 60
pool: {servers: 14, cores_per_server: 4, uppers: 2}
fronthaul: {gbps: 25}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: partition, nodes: [server-3, server-8], from: [server-0, server-1, server-2, server-4, server-5, server-6, server-7, server-9, server-10, server-11, server-12, server-13], one_way: true, for_s: 0.08}
