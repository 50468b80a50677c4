# A 10 Gbit/s port falls to 1. Only the four slots of 48 carriers that were granted before any server could know may be late.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.slots_admitted - uplink.slots_on_time <= 90
# expect: uplink.refused_for.no_answer > 0
duration_s: 1
sites: 12
pool: {servers: 3, cores_per_server: 8}
fronthaul: {gbps: 10}
simulation: {phy: modelled}
events:
  - {at_s: 0.1, do: impair, gbps: 1}
