# A wide block's packets take one core longer than its decoding. It must not be cut into single code blocks (from search seed 5100092).
# seeds: 2 to 4
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: promises.on_time
# expect: stuck_users.count == 0
# expect: uplink.refused_prb_share >= 0.55
duration_s: 0.03
sites: 8
carrier: {users: 16, antennas: 4, tdd: DDDDDDDSUU}
pool: {servers: 6, cores_per_server: 1}
fronthaul: {gbps: 11.8, mtu: 1280, distance_km: 30}
traffic: {downlink_load: 0.15, small_share: 0, burst_slots: 8}
simulation: {phy: modelled}
events:
  - {at_s: 0.012639, do: surge, sites: 0-7, uplink_load: 0.5, for_s: 0.00897}
