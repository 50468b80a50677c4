# The servers' lives take two pages of a roll, and some pages are lost.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.acked > 100
# expect: uplink.delivered == uplink.acked
duration_s: 0.06
sites: 2
carriers_per_site: 1
pool: {servers: 320, cores_per_server: 1, uppers: 1}
fronthaul: {mtu: 1280}
traffic: {uplink_load: 0.2}
simulation: {phy: modelled}
events:
  - {at_s: 0, do: impair, links: fronthaul, loss: 0.05, for_s: 0.02}
