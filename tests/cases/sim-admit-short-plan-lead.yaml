# No plan lead at 40 km leaves 100 us for admission, which is less than the dealers of link bytes take. The link is 40% full.
# or refused: plan_lead_slots
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.played_share >= 0.9
# expect: stuck_users.count == 0
duration_s: 0.2
sites: 12
harq: {plan_lead_slots: 0}
pool: {servers: 12, cores_per_server: 2}
decoder: {kind: tunable, us_per_block: 5}
fronthaul: {gbps: 5, distance_km: 40}
traffic: {downlink_load: 0}
simulation: {phy: modelled}
