# One of two servers dies. Nothing can be acknowledged, but the idle survivor must encode the downlink.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: downlink.blank_share <= 0.05
duration_s: 0.3
sites: 2
carriers_per_site: 1
pool: {servers: 2, cores_per_server: 1}
fronthaul: {mtu: 1500}
traffic: {uplink_load: 0.05, downlink_load: 0.3}
simulation: {phy: modelled}
events:
  - {at_s: 0.05, do: kill, node: server-0, for_s: 0.1}
  - {at_s: 0.2, do: kill, node: server-1, for_s: 0.09}
