# 250 sites overload three small servers, which then answer late. No site may take one for sick.
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_prb_share >= 0.5
# expect: counters.servers_found_sick == 0
duration_s: 0.04
sites: 250
carriers_per_site: 2
carrier: {prbs: 24, users: 16, antennas: 4}
pool: {servers: 3, cores_per_server: 2}
fronthaul: {gbps: 640, mtu: 1280, distance_km: 1}
simulation: {phy: modelled}
events:
  - {at_s: 0.0025, do: surge, uplink_load: 1, for_s: 0.03}
