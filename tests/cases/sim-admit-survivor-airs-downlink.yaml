# One of two servers dies, and the sites go on naming it as their owner. The standby must bring their share of the link.
# expect: promises.one_outcome and promises.in_order and promises.downlink
# expect: downlink.slots_with_data >= 1500
# expect: downlink.blank <= 8
duration_s: 0.2
sites: 2
carriers_per_site: 2
pool: {servers: 2, cores_per_server: 2}
simulation: {phy: modelled}
traffic: {downlink_load: 0.2}
events: [{at_s: 0.02, do: kill, node: server-0}]
