# A one-core standby 30 km from its sites refuses most of a dead owner's surge. Each refusal must reach its site within the slot.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: uplink.refused_prb_share >= 0.45
# seeds: 1 to 4
duration_s: 0.05
sites: 75
carrier: {prbs: 24, users: 16}
pool: {servers: 4, cores_per_server: 1, uppers: 2}
fronthaul: {gbps: 12.9, distance_km: 30, mtu: 9895}
traffic: {uplink_load: 0.1, downlink_load: 0, site_skew: 0, small_share: 0.05}
simulation: {phy: modelled}
events:
  - {at_s: 0.00243, do: surge, sites: 6-57, uplink_load: 1, downlink_load: 1, for_s: 0.032598}
  - {at_s: 0.019356, do: surge, sites: 26-74, uplink_load: 1, downlink_load: 1, for_s: 0.014768}
  - {at_s: 0.022366, do: surge, sites: 24-26, downlink_load: 1, for_s: 0.011786}
  - {at_s: 0.02592, do: kill, node: server-3}
