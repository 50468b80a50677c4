# A link of 25 Gbit/s falls to 2.5 for good, and four sites burst every 150 ms. Only the first burst may find the fall out.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: sum(timeline.missed_slots[15:]) <= 0.001 * uplink.slots_admitted
# expect: uplink.refused_prb_share >= 0.35
duration_s: 0.6
sites: 12
carriers_per_site: 2
pool: {servers: 3, cores_per_server: 4}
decoder: {kind: tunable, us_per_block: 5}
fronthaul: {gbps: 25}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
events:
  - {at_s: 0.02, do: impair, gbps: 2.5}
  - {at_s: 0.05, do: surge, sites: 0-3, uplink_load: 0.6, for_s: 0.01}
  - {at_s: 0.2, do: surge, sites: 0-3, uplink_load: 0.6, for_s: 0.01}
  - {at_s: 0.35, do: surge, sites: 0-3, uplink_load: 0.6, for_s: 0.01}
  - {at_s: 0.5, do: surge, sites: 0-3, uplink_load: 0.6, for_s: 0.01}
