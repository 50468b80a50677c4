# As sim-server-dealer-dies-in-sparse-pool, on a link that still has many times the load.
# seeds: 1 to 16
# expect: promises.one_outcome and promises.two_copies and promises.in_order and promises.downlink
# expect: uplink.refused_for.link == 0
duration_s: 0.06
sites: 3
carriers_per_site: 3
traffic: {uplink_load: 0.05, downlink_load: 0.1, small_share: 1}
pool: {servers: 11, cores_per_server: 4}
fronthaul: {gbps: 5, distance_km: 20}
simulation: {phy: modelled}
events: [{at_s: 0.0302, do: kill, node: server-0}]
