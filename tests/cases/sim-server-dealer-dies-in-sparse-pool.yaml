# The link is idle, so an owner's crash must cost no refusal for it, though the owner was the dealer.
# seeds: 1 to 5
# expect: uplink.refused_for.link == 0
duration_s: 0.06
sites: 3
carriers_per_site: 3
traffic: {uplink_load: 0.05, downlink_load: 0.1, small_share: 1}
pool: {servers: 11, cores_per_server: 4}
fronthaul: {gbps: 1000, distance_km: 20}
events: [{at_s: 0.0302, do: kill, node: server-0}]
